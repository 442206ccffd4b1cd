package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// maxMemberCount leaves room to replace replicas of a cluster of five.
const maxMemberCount = 9

// membership is an immutable, committed list of members in ID order.
type membership struct {
	Index   uint64   `json:"index"` // of the log entry that created it
	Members []Member `json:"members"`
}

func newMembership(index uint64, members []Member) (membership, error) {
	m := membership{Index: index, Members: slices.Clone(members)}
	slices.SortFunc(m.Members, func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
	if m.countVoters() == 0 {
		return m, newInvalidError("a cluster needs at least one voting replica")
	}
	for i, member := range m.Members {
		if member.ID == raft.None || raft.IsLocalMsgTarget(member.ID) || m.findMember(member.ID) != i {
			return m, newInvalidError("replica %q has the reserved or duplicate ID %d", member.Name, member.ID)
		}
	}
	return m, checkMemberCount(len(members))
}

func checkMemberCount(count int) error {
	if count > maxMemberCount {
		return newInvalidError("replica count %d exceeds the limit of %d", count, maxMemberCount)
	}
	return nil
}

// findMember returns the index of a member, or -1.
func (m membership) findMember(id uint64) int {
	return slices.IndexFunc(m.Members, func(member Member) bool { return member.ID == id })
}

func (m membership) isVoter(id uint64) bool {
	i := m.findMember(id)
	return i >= 0 && !m.Members[i].IsLearner
}

func (m membership) countVoters() (count int) {
	for _, member := range m.Members {
		if !member.IsLearner {
			count++
		}
	}
	return count
}

func (m membership) buildConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, member := range m.Members {
		if member.IsLearner {
			state.Learners = append(state.Learners, member.ID)
		} else {
			state.Voters = append(state.Voters, member.ID)
		}
	}
	return state
}

// buildChange returns a proposal that takes effect only if m is still current when it commits.
// That makes it safe to validate before proposing, and to propose twice.
func (m membership) buildChange(changeType raftpb.ConfChangeType, member Member) (*proposal, error) {
	members := slices.DeleteFunc(slices.Clone(m.Members), func(other Member) bool { return other.ID == member.ID })
	if changeType != raftpb.ConfChangeRemoveNode {
		member.IsLearner = changeType == raftpb.ConfChangeAddLearnerNode
		members = append(members, member)
	}
	next, err := newMembership(m.Index, members)
	return &proposal{kind: entryMembership, payload: encodeJSON(next), changeType: changeType, memberID: member.ID}, err
}

// getMembership returns the newest membership that this replica has applied or received from a peer.
func (s *Store) getMembership() membership { return s.hello.Load().Membership }

// Members returns the members in ID order. After Barrier, the list includes every acknowledged change.
func (s *Store) Members() []Member { return slices.Clone(s.getMembership().Members) }

// CheckAddition returns the error with which AddMember would refuse a new replica, if any.
func (s *Store) CheckAddition() error { return checkMemberCount(len(s.getMembership().Members) + 1) }

// AddMember adds a replica as a learner, or updates the name and addresses of an existing one.
// The new replica starts with an empty data directory, and the leader promotes it once it has caught up.
func (s *Store) AddMember(ctx context.Context, member Member) error {
	return s.changeMembership(ctx, func(current membership) (*proposal, error) {
		if current.isVoter(member.ID) {
			return current.buildChange(raftpb.ConfChangeUpdateNode, member)
		}
		return current.buildChange(raftpb.ConfChangeAddLearnerNode, member)
	})
}

func (s *Store) changeMembership(ctx context.Context, buildProposal func(membership) (*proposal, error)) error {
	for {
		if err := s.Barrier(ctx); err != nil {
			return err
		}
		p, err := buildProposal(s.getMembership())
		if err != nil {
			return err
		}
		if _, err := s.proposeEntry(ctx, p); !errors.Is(err, errMembershipChanged) {
			return err
		}
	}
}

// sendMembershipChange must be repeated, because Raft silently drops a change while another is pending.
func (s *Store) sendMembershipChange(p *proposal) {
	p.lastSent = time.Now()
	change := &raftpb.ConfChange{Type: p.changeType.Enum(), NodeId: new(p.memberID), Context: p.encodeEntry()}
	if err := s.node.ProposeConfChange(change); err != nil {
		s.options.Logger.Debug("membership change dropped", "replica", p.memberID, "error", err)
	}
}

func (s *Store) promoteLearner() {
	if s.state != StateLeader {
		return
	}
	for _, member := range s.cluster.Membership.Members {
		if peer := s.peers[member.ID]; !member.IsLearner || !peer.isIntact() || s.getMatchIndex(peer) < s.cluster.Membership.Index {
			continue
		}
		// A learner acknowledges the state before it fails to apply it.
		if s.options.IsCompatible != nil && !s.options.IsCompatible(s.peers[member.ID].software) {
			continue
		}
		if p, err := s.cluster.Membership.buildChange(raftpb.ConfChangeAddNode, member); err == nil {
			p.header = entryHeader{Kind: p.kind, Term: s.node.BasicStatus().GetTerm()}
			s.sendMembershipChange(p)
			return
		}
	}
}
