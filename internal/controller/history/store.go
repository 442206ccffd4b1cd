// Package history keeps events and incidents on every replica. It is eventually consistent and shares
// nothing with Raft, so it cannot delay a configuration write (journal/incident-history.md).
package history

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tidwall/btree"
	"golang.org/x/time/rate"

	historyv1 "vasterline.dev/vasterline/api/vasterline/history/v1"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
)

const (
	// Retention is how long a record is kept, unless its log exceeds its share of the size limit.
	Retention = 8 * 24 * time.Hour
	// DefaultMaxBytes is the size limit of a replica.
	DefaultMaxBytes = 256 << 20

	flushInterval = 500 * time.Millisecond
)

// Each kind of record has its own log, so that frequent ones do not evict the others.
const (
	incidentLog = iota
	eventLog
	rerouteLog
	checkpointLog
	logCount
)

// Store is the history of one replica. It is safe for concurrent use, and only Run accesses the disk.
type Store struct {
	logger *slog.Logger
	loaded chan struct{}

	mutex sync.Mutex
	// earlyEvents is nil once the files have been read.
	earlyEvents []*vasterlinev1.NetworkEvent
	logs        [logCount]*log
	// sequences is the version vector: the store has seen all records of each origin up to that sequence, except gaps.
	sequences map[uint64]uint64
	gaps      gapSet
	events    btree.Map[uint64, *vasterlinev1.NetworkEvent]
	incidents btree.Map[uint64, *historyv1.Record]
	// checkpoint is nil until a leader has stored one.
	checkpoint *historyv1.Record
}

// New returns a store that keeps at most maxBytes of events and incidents in directory.
// Its other methods, except AddEvent, wait until Run has read the files.
func New(directory string, maxBytes int, logger *slog.Logger) *Store {
	return &Store{logger: logger, earlyEvents: []*vasterlinev1.NetworkEvent{}, loaded: make(chan struct{}), sequences: map[uint64]uint64{}, gaps: gapSet{}, logs: [logCount]*log{
		incidentLog:   newLog(filepath.Join(directory, "incidents"), maxBytes/16*12),
		eventLog:      newLog(filepath.Join(directory, "events"), maxBytes/16*3),
		rerouteLog:    newLog(filepath.Join(directory, "reroutes"), maxBytes/16),
		checkpointLog: newLog(filepath.Join(directory, "checkpoints"), maxBytes/32),
	}}
}

func (s *Store) lockLoaded() {
	<-s.loaded
	s.mutex.Lock()
}

// Run reads the files, and keeps them current until ctx ends. While the disk fails, the history is in memory only.
func (s *Store) Run(ctx context.Context) {
	for _, current := range s.logs {
		loadRecord := func(record *historyv1.Record) bool {
			if len(current.segments) == 0 && s.sequences[record.Origin] == 0 {
				s.sequences[record.Origin] = record.Sequence - 1 // What preceded the oldest segment has expired.
			}
			return s.indexRecord(record)
		}
		if err := current.readSegments(loadRecord); err != nil {
			s.logger.Warn("cannot read the stored history", "error", err)
		}
	}
	s.mutex.Lock()
	for _, event := range s.earlyEvents {
		s.addOwnEvent(event)
	}
	s.earlyEvents = nil
	s.mutex.Unlock()
	close(s.loaded)
	warning := rate.Sometimes{Interval: time.Minute}
	for ticks := time.Tick(flushInterval); ; {
		isLast := ctx.Err() != nil
		for _, current := range s.logs {
			if err := errors.Join(s.removeExpiredSegments(current), s.writeSegments(current)); err != nil {
				warning.Do(func() { s.logger.Warn("cannot store the history", "error", err) })
			}
		}
		if isLast {
			return
		}
		select {
		case <-ctx.Done():
		case <-ticks:
		}
	}
}

func (s *Store) removeExpiredSegments(current *log) (err error) {
	var paths []string
	s.mutex.Lock()
	for expired := current.popExpiredSegment(); expired != nil; expired = current.popExpiredSegment() {
		if paths = append(paths, expired.path); time.Since(expired.modifiedAt) < Retention && current != s.logs[checkpointLog] {
			s.logger.Warn("the history has reached its size limit", "removed", expired.path, "age", time.Since(expired.modifiedAt))
		}
		for _, record := range expired.records {
			if latest, _ := s.incidents.Get(record.Incident.GetId()); latest == record {
				s.incidents.Delete(record.Incident.Id)
			}
			s.events.Delete(record.Event.GetId())
		}
	}
	s.mutex.Unlock()
	for _, path := range paths {
		if removeErr := os.Remove(path); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}

// writeSegments stops at the first error, so that the files have no gap in the sequence of an origin.
func (s *Store) writeSegments(current *log) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, written := range current.segments {
		if data := written.unwritten; len(data) > 0 {
			offset := written.byteCount - len(data)
			s.mutex.Unlock()
			err := writeAt(written.path, data, offset)
			s.mutex.Lock()
			if err != nil {
				return err
			}
			written.unwritten = append([]byte(nil), written.unwritten[len(data):]...)
		}
	}
	return nil
}

func (s *Store) selectLog(record *historyv1.Record) *log {
	switch {
	case record.Checkpoint != nil:
		return s.logs[checkpointLog]
	case record.Incident != nil:
		return s.logs[incidentLog]
	case record.Event.GetKind() == vasterlinev1.NetworkEvent_REROUTE:
		return s.logs[rerouteLog]
	}
	return s.logs[eventLog]
}

// indexRecord returns false for a record that the store has seen.
func (s *Store) indexRecord(record *historyv1.Record) bool {
	if last := s.sequences[record.Origin]; record.Sequence > last {
		s.gaps.addRange(record.Origin, last+1, record.Sequence-1)
		s.sequences[record.Origin] = record.Sequence
	} else if !s.gaps.removeSequence(record.Origin, record.Sequence) {
		return false
	}
	if record.Event != nil {
		s.events.Set(record.Event.Id, record.Event)
	}
	known, _ := s.incidents.Get(record.Incident.GetId())
	if record.Incident != nil && isNewer(record, known) {
		s.incidents.Set(record.Incident.Id, record)
	}
	if record.Checkpoint != nil && isNewer(record, s.checkpoint) {
		s.checkpoint = record
	}
	return true
}

func isNewer(record, known *historyv1.Record) bool {
	return cmp.Or(cmp.Compare(record.Epoch, known.GetEpoch()), cmp.Compare(record.Sequence, known.GetSequence())) > 0
}

func (s *Store) addOwnRecord(record *historyv1.Record) {
	target := s.selectLog(record)
	target.sequence++
	record.Origin, record.Sequence = target.origin, target.sequence
	s.indexRecord(record)
	target.appendRecord(record)
}

// AddEvent derives the ID of event from its time, and retains it. The planner calls it, so it never waits for the disk.
func (s *Store) AddEvent(event *vasterlinev1.NetworkEvent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.earlyEvents != nil {
		s.earlyEvents = append(s.earlyEvents, event)
	} else {
		s.addOwnEvent(event)
	}
}

func (s *Store) addOwnEvent(event *vasterlinev1.NetworkEvent) {
	lastID, _, _ := s.events.Max()
	event.Id = max(uint64(event.Time.AsTime().UnixMicro()), lastID+1)
	s.addOwnRecord(&historyv1.Record{Event: event})
}

// PutIncident retains record, which replaces any earlier version of its incident, or the last checkpoint.
func (s *Store) PutIncident(record *historyv1.Record) {
	s.lockLoaded()
	defer s.mutex.Unlock()
	s.addOwnRecord(record)
}

// GetCheckpoint returns the newest checkpoint, or nil. The caller must not change it.
func (s *Store) GetCheckpoint() *historyv1.Checkpoint {
	s.lockLoaded()
	defer s.mutex.Unlock()
	return s.checkpoint.GetCheckpoint()
}

// AllEvents yields the events, newest first. The caller must not change them.
func (s *Store) AllEvents(yield func(uint64, *vasterlinev1.NetworkEvent) bool) {
	s.lockLoaded()
	events := s.events.Copy()
	s.mutex.Unlock()
	events.Reverse(yield)
}

// AllIncidents yields the current version of each incident, newest first. The caller must not change them.
func (s *Store) AllIncidents(yield func(uint64, *historyv1.Record) bool) {
	s.lockLoaded()
	incidents := s.incidents.Copy()
	s.mutex.Unlock()
	incidents.Reverse(yield)
}
