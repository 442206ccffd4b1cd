package store

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// CheckRemoval returns the error with which RemoveMember would refuse now, if any.
func (s *Store) CheckRemoval(ctx context.Context, id uint64) error {
	_, err := s.buildRemoval(ctx, s.getMembership(), id)
	return err
}

func (s *Store) buildRemoval(ctx context.Context, current membership, id uint64) (*proposal, error) {
	index := current.findMember(id)
	if index < 0 {
		return nil, newInvalidError("no replica has ID %d", id)
	}
	removal, err := current.buildChange(raftpb.ConfChangeRemoveNode, Member{ID: id})
	if err != nil || !current.isVoter(id) {
		return removal, err
	}
	voterCount := current.countVoters() - 1
	hasMajority := func(result probeResult) bool { return result.countConnectedVoters(id) > voterCount/2 }
	result, err := s.runProbe(ctx, hasMajority)
	if err == nil && !hasMajority(result) {
		err = fmt.Errorf("%w: without replica %q, only %d of %d voters store new entries and reach each other",
			ErrRefused, current.Members[index].Name, result.countConnectedVoters(id), voterCount)
	}
	return removal, err
}

// RemoveMember removes a replica, provided that a majority of the remaining voters passes a probe.
// After a success, they no longer need the removed replica.
func (s *Store) RemoveMember(ctx context.Context, id uint64) error {
	err := s.changeMembership(ctx, func(current membership) (*proposal, error) { return s.buildRemoval(ctx, current, id) })
	// A replica learns of its own removal from its peers, not from the log.
	if err != nil && (!errors.Is(err, ErrUnknownOutcome) || s.getMembership().findMember(id) >= 0) {
		return err
	}
	return s.ConfirmMembership(ctx)
}

// announceRemoval sends the membership to a replica that was unreachable at its removal.
func (s *Store) announceRemoval(id uint64, origin *hello) {
	if index := origin.Membership.findMember(id); index >= 0 && s.peers[id] == nil &&
		origin.generationID == s.marker.generationID && origin.Membership.Index < s.getMembership().Index {
		member := origin.Membership.Members[index]
		s.sendSingleHello(member, func(err error) {
			s.options.Logger.Warn("a removed replica is running: erase it", "replica", member.Name, "error", err)
		})
	}
}

// recordRemoval updates marker.IsRemoved after a change of s.state.
func (s *Store) recordRemoval() {
	isRemoved := s.state == StateRemoved || s.marker.IsRemoved && s.state != StateLeader && s.state != StateFollower
	if s.marker.IsRemoved != isRemoved {
		s.marker.IsRemoved, s.nextBatch.isMarkerDirty = isRemoved, true
	}
}

// ConfirmMembership waits until a majority of the voters knows that the current membership is committed.
// Until then, they count a removed replica in their elections.
func (s *Store) ConfirmMembership(ctx context.Context) error {
	if !s.waitForStatus(ctx, commitTimeout, s.getMembership().isCommittedOnMajority) {
		return fmt.Errorf("%w: the remaining voters have not confirmed the removal; keep the replica running, and repeat the request", ErrUnknownOutcome)
	}
	return nil
}

func (m membership) isCommittedOnMajority(status Status) bool {
	count := 0
	for _, member := range status.Members {
		if m.isVoter(member.ID) && member.header.CommitIndex >= m.Index {
			count++
		}
	}
	return count > m.countVoters()/2
}
