package store

import (
	"math"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func buildAppendMessage(term, lastIndex uint64) *raftpb.Message {
	message := &raftpb.Message{}
	for index := range lastIndex {
		message.Entries = append(message.Entries, &raftpb.Entry{Term: &term, Index: new(index + 1), Data: []byte{0}})
	}
	return message
}

func TestEntriesCanBeReadDuringATruncation(t *testing.T) {
	const iterationCount = 200_000
	d := &disk{}
	d.clearMemory()
	messages := []*raftpb.Message{buildAppendMessage(1, 3), buildAppendMessage(2, 1)}
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for iteration := range iterationCount {
			assert.NoError(t, d.updateMemory(messages[iteration%2]))
		}
	})
	for range iterationCount {
		_, err := d.getEntries(0, math.MaxUint64)
		require.NoError(t, err)
	}
}

func TestTransferTimeCoversOnlyTheEntriesThatATruncationLeft(t *testing.T) {
	s := &Store{disk: &disk{}}
	s.hello.Store(&hello{})
	s.disk.clearMemory()
	require.NoError(t, s.disk.updateMemory(buildAppendMessage(3, 10)))
	require.NoError(t, s.disk.updateMemory(buildAppendMessage(2, 6)))
	s.updatePosition()
	require.Equal(t, 6*stallTimeoutPerByte, s.estimateTransferTime(0))
}
