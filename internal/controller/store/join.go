package store

import (
	"context"
	"errors"

	"go.etcd.io/raft/v3/raftpb"
)

var errMemberExists = errors.New("the replica is already a member")

// AddMemberIf adds a replica as a learner unless it is a member, provided that checkPrecondition returns nil.
// During that call the machine shows every command that precedes the membership to which the replica is added.
func (s *Store) AddMemberIf(ctx context.Context, member Member, checkPrecondition func() error) error {
	err := s.changeMembership(ctx, func(current membership) (*proposal, error) {
		if err := s.Barrier(ctx); err != nil { // current may be newer than the machine.
			return nil, err
		}
		if err := checkPrecondition(); err != nil {
			return nil, err
		}
		if current.findMember(member.ID) >= 0 {
			return nil, errMemberExists
		}
		return current.buildChange(raftpb.ConfChangeAddLearnerNode, member)
	})
	if errors.Is(err, errMemberExists) {
		return nil
	}
	return err
}
