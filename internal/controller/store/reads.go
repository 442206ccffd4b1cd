package store

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

type read struct {
	request
	sequence    uint64 // of the first ReadIndex request after the call; 0 before it
	term, index uint64 // what must be applied; 0 until the leader has confirmed it
}

// clusterView is the result of a read.
type clusterView struct {
	cluster clusterState
	term    uint64
}

// Barrier returns once the local machine shows every write that any replica acknowledged before the call.
// Its errors wrap ErrRefused.
func (s *Store) Barrier(ctx context.Context) error {
	view, err := s.readCluster(ctx)
	if err != nil {
		return err
	}
	if err := view.cluster.checkFence(); err != nil {
		return err
	}
	return s.checkObservedHighWaterMark(ctx)
}

func (s *Store) readCluster(ctx context.Context) (clusterView, error) {
	r := &read{request: newRequest(ctx)}
	result, err := s.runRequest(&r.request, ErrRefused, func() { s.reads, s.hasNewReads = append(s.reads, r), true })
	view, _ := result.(clusterView)
	return view, err
}

// readContext identifies a ReadIndex request, also across restarts.
type readContext struct{ BootID, Sequence uint64 }

// submitReads sends one ReadIndex request for all reads that the leader has not confirmed.
func (s *Store) submitReads() {
	if len(s.reads) == 0 || !s.hasNewReads && time.Since(s.lastReadSent) < retryInterval || !s.canReachLeader() {
		return
	}
	s.sequence++
	s.hasNewReads, s.lastReadSent = false, time.Now()
	for _, r := range s.reads {
		if r.sequence == 0 {
			r.sequence, r.deadline = s.sequence, s.lastReadSent.Add(commitTimeout)
		}
	}
	s.node.ReadIndex(appendFixed(nil, readContext{s.bootID, s.sequence}))
}

func (s *Store) confirmReads(state raft.ReadState) {
	var confirmed readContext
	if _, err := binary.Decode(state.RequestCtx, binary.BigEndian, &confirmed); err != nil || confirmed.BootID != s.bootID {
		return
	}
	// A sole voter answers ReadIndex before it has committed an entry of its term, when its commit index
	// may still be that of before a power loss. Waiting for the term as well closes that gap.
	term := s.node.BasicStatus().GetTerm()
	for _, r := range s.reads {
		if r.index == 0 && r.sequence != 0 && r.sequence <= confirmed.Sequence {
			r.term, r.index = term, state.Index
		}
	}
	s.completeReads()
}

func (s *Store) completeReads() {
	s.reads = slices.DeleteFunc(s.reads, func(r *read) bool {
		isComplete := r.index != 0 && r.index <= s.appliedIndex && r.term <= s.appliedTerm
		if isComplete {
			r.done <- outcome{result: clusterView{cluster: s.cluster, term: s.appliedTerm}}
		}
		return isComplete
	})
}
