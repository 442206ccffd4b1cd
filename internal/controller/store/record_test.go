package store

import (
	"bufio"
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestMixedFileReadsAsPrefix(t *testing.T) {
	encodeRecords := func(payloads ...string) []byte {
		var buffer bytes.Buffer
		var chain recordChain
		for _, payload := range payloads {
			require.NoError(t, chain.writeRecord(&buffer, recordLog, []byte(payload)))
		}
		return buffer.Bytes()
	}
	older, newer := encodeRecords("a", "b", "c"), encodeRecords("w", "x", "y", "z")
	for size := range len(older) + 1 {
		reader := bytes.NewReader(slices.Concat(older[:size], newer[size:]))
		var chain recordChain
		var decoded []byte
		for {
			_, payload, err := chain.readRecord(reader)
			if err != nil {
				require.ErrorIs(t, err, errCorrupt)
				break
			}
			decoded = append(decoded, payload...)
		}
		require.Contains(t, []string{"wxyz", "", "a", "ab", "abc"}, string(decoded))
	}
}

func TestTornMarkerWriteKeepsThePreviousMarker(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), markerFileName))
	require.NoError(t, err)
	defer file.Close()
	previous := marker{Sequence: 1, IsComplete: true, Floor: position{Term: 2}}
	require.NoError(t, writeMarker(file, previous))
	require.NoError(t, writeMarker(file, marker{Sequence: 2}))
	_, err = file.WriteAt([]byte("torn"), recordHeaderSize)
	require.NoError(t, err)
	loaded, err := readMarker(file)
	require.NoError(t, err)
	require.Equal(t, previous, loaded)
}

// FuzzDecoders checks that no input makes a decoder panic, and that an accepted backup is canonical.
func FuzzDecoders(f *testing.F) {
	var backup, connection bytes.Buffer
	require.NoError(f, encodeBackup(&backup, clusterState{}, (&listMachine{}).Snapshot()))
	writer := frameWriter{writer: bufio.NewWriter(&connection)}
	require.NoError(f, writer.writeFrame(nil, frame{message: &raftpb.Message{Type: raftpb.MsgApp.Enum()}}))
	require.NoError(f, writer.writer.Flush())
	f.Add(backup.Bytes())
	f.Add(connection.Bytes()[recordHeaderSize:])
	f.Add((&proposal{header: entryHeader{Kind: entryFence}, payload: encodeJSON(HighWaterMark{})}).encodeEntry())
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = decodeFrame(data)
		_, _ = new(clusterState).applyEntry(&raftpb.Entry{Data: data})
		_, _ = new(clusterState).applyEntry(&raftpb.Entry{Data: data, Type: raftpb.EntryConfChange.Enum()})
		if seed, err := ReadBackup(bytes.NewReader(data)); err == nil {
			var encoded bytes.Buffer
			require.NoError(t, encodeBackup(&encoded, clusterState{generationID: generationID{Generation: seed.Generation}}, func() ([]byte, error) { return seed.State, nil }))
			require.True(t, bytes.HasPrefix(data, encoded.Bytes()))
		}
	})
}
