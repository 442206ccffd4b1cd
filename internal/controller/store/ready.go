package store

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// diskTimeout is how long a small write may take before the replica stops participating.
	diskTimeout = 2 * time.Second
	// timeoutPerByte extends timeouts for large writes. It assumes at least 2 MB/s.
	timeoutPerByte = 500 * time.Nanosecond
)

// handleReady distributes Raft's output to the disk, the state machine and the network.
func (s *Store) handleReady(ready raft.Ready) {
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			s.nextResponses = append(s.nextResponses, message.Responses...)
			message.Responses, message.From, message.To = nil, nil, nil
			// Storing a message that has only responses would grow the log without ever causing a compaction.
			if len(message.Entries) > 0 || message.GetTerm() != 0 || !raft.IsEmptySnap(message.Snapshot) {
				s.nextBatch.messages = append(s.nextBatch.messages, message)
			}
		case raftpb.MsgStorageApply:
			s.scheduleEntries(message)
		case raftpb.MsgVote:
			// Raft would send this before the candidate's term is durable. A candidate could then win
			// without its own vote, crash, and win the same term again.
			s.nextResponses = append(s.nextResponses, message)
		default:
			s.sendMessage(message)
		}
	}
	for _, readState := range ready.ReadStates {
		s.confirmReads(readState)
	}
}

// startDiskBatch is the group commit: it writes everything that accumulated during the previous write.
func (s *Store) startDiskBatch() {
	batch, responses := s.nextBatch, s.nextResponses
	if !s.diskDeadline.IsZero() || len(batch.messages)+len(responses) == 0 && batch.compaction == nil && !batch.isMarkerDirty {
		return
	}
	s.nextBatch, s.nextResponses = diskBatch{}, nil
	batch.marker = s.marker.clone()
	size := 0
	if batch.compaction != nil {
		size = len(batch.compaction.Data) + s.uncompactedSize
	}
	for _, message := range batch.messages {
		size += getPayloadSize(message)
	}
	start := time.Now()
	s.diskDeadline = start.Add(diskTimeout + time.Duration(size)*timeoutPerByte)
	s.workers.Go(func() {
		if err := s.disk.storeBatch(batch); err != nil {
			s.stop(err) // After a failed write or sync, the content of the file is unknown.
			return
		}
		s.metrics.diskSeconds.Observe(time.Since(start).Seconds())
		s.postEvent(func() { s.finishDiskBatch(batch, responses) })
	})
}

func (s *Store) finishDiskBatch(batch diskBatch, responses []*raftpb.Message) {
	s.diskDeadline = time.Time{}
	previousCommitIndex := s.storedCommitIndex
	s.updatePosition()
	for _, message := range batch.messages {
		if !raft.IsEmptySnap(message.Snapshot) {
			s.scheduleRestore(message.Snapshot)
		}
	}
	for _, response := range responses {
		s.sendMessage(response)
	}
	if s.storedCommitIndex > previousCommitIndex {
		s.announceCommitIndex(responses)
	}
}

// updatePosition requires an idle disk.
func (s *Store) updatePosition() {
	s.position, s.storedCommitIndex = s.disk.position, s.disk.hardState.GetCommit()
	s.marker.Floor.raiseTo(s.position)
}

func (s *Store) isDiskStalled() bool {
	return !s.diskDeadline.IsZero() && time.Now().After(s.diskDeadline)
}

func getPayloadSize(message *raftpb.Message) int {
	size := len(message.GetSnapshot().GetData())
	for _, entry := range message.GetEntries() {
		size += len(entry.Data)
	}
	return size
}

// scheduleEntries applies committed entries. Membership changes take effect here, in the event loop,
// so that they cannot race with a snapshot. Commands go to the machine's goroutine.
func (s *Store) scheduleEntries(message *raftpb.Message) {
	effects := make([]effect, len(message.Entries))
	hasNewMembership := false
	for i, entry := range message.Entries {
		var err error
		if effects[i], err = s.cluster.applyEntry(entry); err != nil {
			s.stop(fmt.Errorf("apply log entry %d: %w", entry.GetIndex(), err))
			return
		}
		if effects[i].confChange != nil {
			s.node.ApplyConfChange(effects[i].confChange)
			s.updatePeers(s.cluster.Membership)
			hasNewMembership = true
		} else if entry.GetType() == raftpb.EntryConfChange {
			s.node.ApplyConfChange(&raftpb.ConfChange{}) // Raft expects this call for a canceled change.
		}
		if s.cluster.History.LastWriteIndex == entry.GetIndex() {
			effects[i].write = s.cluster.History.LastWrite
		}
		if effects[i].header.Kind == entryProbe {
			s.lastProbe = effects[i].outcome.result.(position)
		}
		if effects[i].adopted != nil && s.state == StateLeader {
			s.advanceTerm(entry.GetTerm() + 1) // The fence ended this term's leadership, and none begins twice.
		}
		s.uncompactedSize += len(entry.Data) + entryOverhead
	}
	last := message.Entries[len(message.Entries)-1]
	s.machineTasks = append(s.machineTasks, func() {
		for i := range effects {
			if err := s.applyEffect(&effects[i]); err != nil {
				s.stop(fmt.Errorf("apply log entry %d: %w", message.Entries[i].GetIndex(), err))
				return
			}
		}
		s.postEvent(func() {
			s.completeProposals(message.Entries, effects)
			s.setApplied(last.GetTerm(), last.GetIndex())
			for _, response := range message.Responses {
				s.stepNode(response)
			}
		})
	})
	// A new member accepts only a snapshot that lists it.
	if hasNewMembership || s.uncompactedSize > max(s.compactionSize, s.snapshotSize) {
		s.scheduleSnapshot(last)
	}
}

func (s *Store) setApplied(term, index uint64) {
	if term > s.appliedTerm {
		s.requeueProposals(term)
	}
	s.appliedTerm, s.appliedIndex = term, index
	s.completeReads()
}
