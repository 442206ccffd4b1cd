package store

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// The log is compacted when the entries after the snapshot exceed both this size and the snapshot's.
	defaultCompactionSize = 16 << 20
	// entryOverhead approximates the memory of an entry without its data.
	entryOverhead = 128
)

// clusterState is the part of the replicated state that belongs to the store.
type clusterState struct {
	generationID
	Membership membership `json:"membership"`
	History    history    `json:"history"`
	// SnapshotWrite is the last accepted write of the snapshot that this state was loaded from.
	SnapshotWrite entryID `json:"snapshot_write,omitzero"`
	// Fence is nil unless the cluster has lost data.
	Fence *fence `json:"fence,omitempty"`
}

// getHighestGeneration returns the generation that a restore must exceed.
func (c clusterState) getHighestGeneration() uint8 {
	if c.Fence != nil {
		return max(c.Generation, c.Fence.Generation)
	}
	return c.Generation
}

// buildSnapshot encodes the cluster state as one line of JSON, followed by the machine's state.
func buildSnapshot(term, index uint64, cluster clusterState, state []byte) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Data:     slices.Concat(encodeJSON(cluster), []byte{'\n'}, state),
		Metadata: &raftpb.SnapshotMetadata{Term: &term, Index: &index, ConfState: cluster.Membership.buildConfState()},
	}
}

// decodeSnapshot returns zero values for an empty snapshot.
func decodeSnapshot(snapshot *raftpb.Snapshot) (cluster clusterState, state []byte, err error) {
	if snapshot.GetMetadata().GetIndex() == 0 {
		return cluster, nil, nil
	}
	line, state, _ := bytes.Cut(snapshot.Data, []byte{'\n'})
	if err := json.Unmarshal(line, &cluster); err != nil {
		return cluster, nil, fmt.Errorf("decode snapshot at index %d: %w", snapshot.Metadata.GetIndex(), err)
	}
	if cluster.History.Last.Index == 0 {
		cluster.History = newHistory(snapshot.Metadata.GetTerm(), snapshot.Metadata.GetIndex())
	}
	cluster.SnapshotWrite = cmp.Or(cluster.SnapshotWrite, cluster.History.LastWrite)
	return cluster, state, nil
}

// loadSnapshot returns the stored snapshot and its decoded parts.
func (d *disk) loadSnapshot() (*raftpb.Snapshot, clusterState, []byte, error) {
	snapshot, err := d.memory.Snapshot()
	if err != nil {
		return nil, clusterState{}, nil, err
	}
	cluster, state, err := decodeSnapshot(snapshot)
	return snapshot, cluster, state, err
}

// scheduleSnapshot captures the machine after the entry last, and compacts the log up to it.
func (s *Store) scheduleSnapshot(last *raftpb.Entry) {
	s.uncompactedSize = 0
	cluster, node := s.cluster, s.node
	s.machineTasks = append(s.machineTasks, func() {
		encodeState := s.options.Machine.Snapshot()
		cluster.SnapshotWrite = s.getLastAcceptedWrite()
		s.workers.Go(func() {
			state, err := encodeState()
			if err != nil {
				s.stop(fmt.Errorf("encode snapshot at index %d: %w", last.GetIndex(), err))
				return
			}
			snapshot := buildSnapshot(last.GetTerm(), last.GetIndex(), cluster, state)
			s.postEvent(func() {
				isSameLog := s.node == node // See discardLog.
				if isSameLog && last.GetIndex() > s.nextBatch.compaction.GetMetadata().GetIndex() {
					s.nextBatch.compaction, s.snapshotSize = snapshot, len(snapshot.Data)
				}
			})
		})
	})
}

// scheduleRestore loads the leader's snapshot into the machine.
func (s *Store) scheduleRestore(snapshot *raftpb.Snapshot) {
	cluster, state, err := decodeSnapshot(snapshot)
	if err != nil {
		s.stop(err)
		return
	}
	term, index := snapshot.Metadata.GetTerm(), snapshot.Metadata.GetIndex()
	s.cluster, s.snapshotSize, s.uncompactedSize = cluster, len(state), 0
	s.updatePeers(cluster.Membership)
	s.machineTasks = append(s.machineTasks, func() {
		s.setLastAcceptedWrite(cluster.SnapshotWrite)
		if err := s.options.Machine.Restore(cluster.Generation, state); err != nil {
			s.stop(fmt.Errorf("restore snapshot at index %d: %w", index, err))
			return
		}
		s.postEvent(func() {
			for _, p := range s.submitted {
				s.abandonProposal(p, "the replica caught up from a snapshot")
			}
			s.setApplied(term, index)
		})
	})
}
