package store

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// position summarizes what a replica has promised: its last vote and the highest log entry that it
// ever stored. Raft may truncate a log, but on an intact disk a position never decreases.
type position struct {
	Term     uint64 `json:"term"`
	Vote     uint64 `json:"vote"`
	LogTerm  uint64 `json:"log_term"`
	LogIndex uint64 `json:"log_index"`
}

// compareLog orders positions by Raft's "more up-to-date" rule.
func (p position) compareLog(other position) int {
	return cmp.Or(cmp.Compare(p.LogTerm, other.LogTerm), cmp.Compare(p.LogIndex, other.LogIndex))
}

// raiseTo raises the vote and the log entry separately, and reports whether either changed.
func (p *position) raiseTo(other position) bool {
	previous := *p
	if other.Term > p.Term || other.Term == p.Term && p.Vote == 0 {
		p.Term, p.Vote = other.Term, other.Vote
	}
	if other.compareLog(*p) > 0 {
		p.LogTerm, p.LogIndex = other.LogTerm, other.LogIndex
	}
	return *p != previous
}

// marker is the state that a replica keeps outside its data directory to detect rollbacks.
type marker struct {
	Sequence uint64 `json:"sequence"`
	generationID
	// Floor is the position that the log must reach before the replica votes or answers.
	Floor position `json:"floor"`
	// IsComplete is false while Floor may be too low, because the marker itself was lost or rolled back.
	IsComplete bool `json:"is_complete"`
	// LacksWrites is set from a leader's notice that shows a write which this log lacks, until the replica serves again.
	LacksWrites bool `json:"lacks_writes,omitempty"`
	// IsRemoved is set from a membership that lacks this replica, until it serves again. Its log may lack that membership.
	IsRemoved bool `json:"is_removed,omitempty"`
	// Peers holds the highest position that each other member has reported.
	Peers map[uint64]position `json:"peers"`
	// FileID identifies the file that this marker was written to. In another file it is a copy, which may be old.
	FileID string `json:"file_id,omitempty"`
	// SequenceFileID identifies the sequenceFile beside that file.
	SequenceFileID string `json:"sequence_file_id,omitempty"`
	// Addresses are those of the replica's last start.
	Addresses []string `json:"addresses,omitempty"`
	// HasNewAddresses is set from a start that kept none of them, until the replica is verified or confirmed.
	HasNewAddresses bool `json:"has_new_addresses,omitempty"`
}

// setAddresses turns the marker into a copy if the replica keeps none of its addresses. A clone of its volume
// has the same FileID, and a peer that cannot reach the original would dial the clone and count its votes.
func (m *marker) setAddresses(addresses []string) {
	isKept := func(address string) bool { return slices.Contains(addresses, address) }
	if len(m.Peers) > 0 && len(m.Addresses) > 0 && !slices.ContainsFunc(m.Addresses, isKept) {
		m.HasNewAddresses = true
	}
	m.Addresses = addresses
}

func newMarker(generation generationID) marker {
	return marker{generationID: generation, Peers: map[uint64]position{}}
}

func (m marker) clone() marker {
	m.Peers = maps.Clone(m.Peers)
	return m
}

// The marker file has two slots that are written alternately. An update costs one fdatasync and no
// rename, and a torn write leaves the previous marker, after which nothing was acknowledged.
const markerSlotSize = 4096

// readMarker returns the newest valid marker, or an incomplete one if the file has none.
func readMarker(file *os.File) (marker, error) {
	newest := newMarker(generationID{})
	for slot := range int64(2) {
		_, payload, err := new(recordChain).readRecord(io.NewSectionReader(file, slot*markerSlotSize, markerSlotSize))
		if errors.Is(err, errCorrupt) {
			continue
		}
		if err != nil {
			return marker{}, err
		}
		stored := newMarker(generationID{})
		if err := json.Unmarshal(payload, &stored); err != nil {
			return marker{}, err
		}
		if stored.Sequence > newest.Sequence {
			newest = stored
		}
	}
	return newest, nil
}

// getFileID returns the inode number and creation time of file, which cp, rsync and tar cannot preserve.
func getFileID(file *os.File) (string, error) {
	var status unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status)
	return fmt.Sprintf("%d-%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec), os.NewSyscallError("statx", err)
}

// storeMarker makes m durable as the next marker.
func (d *disk) storeMarker(m marker) error {
	d.markerSequence++
	m.Sequence, m.SequenceFileID, m.FileID = d.markerSequence, d.sequenceFile.id, cmp.Or(m.FileID, d.markerFileID)
	if err := errors.Join(writeMarker(d.markerFile, m), d.syncFile(d.markerFile)); err != nil {
		return err
	}
	return d.sequenceFile.setSequence(m.Sequence)
}

// writeMarker writes the slot of m.Sequence, without syncing it.
func writeMarker(file *os.File, m marker) error {
	var record bytes.Buffer
	if err := new(recordChain).writeRecord(&record, recordMarker, encodeJSON(m)); err != nil {
		return err
	}
	_, err := file.WriteAt(record.Bytes(), int64(m.Sequence%2)*markerSlotSize)
	return err
}

// encodeJSON encodes one of this package's plain structs, which cannot fail.
func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}
