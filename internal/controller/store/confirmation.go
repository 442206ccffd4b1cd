package store

import (
	"context"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A replica that returns after another was reverted can prove only the writes that it knows to be committed.
// A write is therefore acknowledged once it is confirmed: two replicas have stored a commit index that covers it.

func (s *Store) computeConfirmedIndex() uint64 {
	if members := s.getMembership(); members.countVoters() == 1 && members.isVoter(s.options.ID) {
		return math.MaxUint64
	}
	highest, secondHighest := s.storedCommitIndex, uint64(0)
	for _, p := range s.peers {
		if !p.isDiverged {
			highest, secondHighest = max(highest, p.header.CommitIndex), max(secondHighest, min(highest, p.header.CommitIndex))
		}
	}
	return secondHighest
}

func (s *Store) acknowledgeConfirmedWrites() {
	if len(s.unconfirmed) == 0 {
		return
	}
	confirmedIndex := s.computeConfirmedIndex()
	s.unconfirmed = slices.DeleteFunc(s.unconfirmed, func(p *proposal) bool {
		if p.index <= confirmedIndex {
			p.done <- outcome{result: p.result}
		}
		return p.index <= confirmedIndex
	})
}

// announceCommitIndex tells the leader, or its followers, of a newly stored commit index, unless one of responses does.
func (s *Store) announceCommitIndex(responses []*raftpb.Message) {
	leaderID := s.node.BasicStatus().Lead
	for id, p := range s.peers {
		hasResponse := slices.ContainsFunc(responses, func(response *raftpb.Message) bool { return response.GetTo() == id })
		if !hasResponse && (leaderID == id || leaderID == s.options.ID) {
			s.sendFrame(p, nil)
		}
	}
	for p := range s.removedPeers {
		s.sendFrame(p, nil)
	}
}

// ConfirmAppliedWrites must precede the acknowledgement of a write whose result is read from the machine, as for
// a repeated request. Its errors wrap ErrUnknownOutcome.
func (s *Store) ConfirmAppliedWrites(ctx context.Context) error {
	index := s.committedCluster.Load().History.LastWriteIndex
	if !s.waitForStatus(ctx, queueTimeout, func(status Status) bool { return status.confirmedIndex >= index }) {
		return fmt.Errorf("%w: no other replica has confirmed the commit of log index %d", ErrUnknownOutcome, index)
	}
	return nil
}
