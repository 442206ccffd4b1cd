package store

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// The timers suit round trips of up to 400 ms. See journal/raft-elections.md.
const (
	tickInterval   = 50 * time.Millisecond
	heartbeatTicks = 2
	// leaderTimeout is the silence after which a follower grants pre-votes and the best candidate campaigns.
	// It exceeds a heartbeat interval plus a stall of 300 ms.
	leaderTimeout = 450 * time.Millisecond
	// electionTimeout is how long the best candidate waits for a pre-vote or vote before it campaigns again.
	electionTimeout = 800 * time.Millisecond
	// electionStagger separates each candidate from the next best.
	electionStagger = 500 * time.Millisecond
	// yieldTimeout limits how long, after losing the leader, a replica defers to a candidate that may never win.
	yieldTimeout = 2500 * time.Millisecond
	// contactTimeout is the silence after which a peer counts as unreachable.
	contactTimeout  = time.Second
	transferTimeout = 2 * time.Second
)

// election replaces Raft's randomized election timer, which splits many votes when the round trip is
// half the timeout. Replicas know each other's positions, so they campaign in order of log completeness.
// Only liveness depends on it.
type election struct {
	timerStart         time.Time
	timerTerm          uint64
	lastLeaderContact  time.Time
	lastLeaderTerm     uint64
	hasYielded         bool      // the current pre-vote was abandoned for a better candidate's
	shutdownDeadline   time.Time // zero until Run's context ends
	commitProgress     progress
	ineligibleDeadline time.Time // set when this replica, as the leader, could not commit

	leadershipTerm uint64             // of the latest call of OnLeadership
	endLeadership  context.CancelFunc // nil outside a leadership
	leadershipDone chan struct{}      // closed when that call has returned
}

func (s *Store) tickElection() {
	status := s.node.BasicStatus()
	if status.RaftState == raft.StateLeader {
		s.timerStart = time.Now()
		s.node.Tick()
		return
	}
	if status.Lead != raft.None && time.Since(s.lastLeaderContact) >= leaderTimeout {
		s.forgetLeader()
	}
	if !s.isEligible() {
		// When a majority reconnects, its members must exchange their eligibility before the first campaigns.
		s.timerStart = time.Now().Add(electionStagger - electionTimeout)
	} else if time.Since(s.timerStart) >= s.getCampaignDelay(status.GetTerm()) {
		s.hasYielded, s.timerStart = false, time.Now()
		_ = s.node.Campaign() // It returns no error, even when Raft declines to campaign.
	}
}

// forgetLeader also answers the pre-votes that Raft ignored because they preceded this replica's own timeout.
func (s *Store) forgetLeader() {
	s.stepNode(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
	for _, p := range s.peers {
		if p.preVoteTime.After(s.lastLeaderContact) && s.admitMessage(p, p.preVote) {
			s.stepNode(p.preVote)
		}
	}
}

func (s *Store) getCampaignDelay(term uint64) time.Duration {
	// Terms without a leader mean a slow disk, or candidates that do not hear each other: back off.
	backoff := time.Duration(min(term-s.lastLeaderTerm, 6)) * electionStagger
	delay := backoff + time.Duration(rand.New(rand.NewPCG(s.options.ID, term)).Float64()*float64(backoff))
	if s.getMembership().countVoters() > 1 {
		delay += electionTimeout
	}
	return delay + time.Duration(s.countVotingPeers(s.isBetterCandidate))*electionStagger
}

func (s *Store) isBetterCandidate(p *peer) bool {
	// A failed leader still counts as reachable when the election starts, so the timeout here is shorter.
	return time.Since(p.lastContact) < leaderTimeout && p.header.IsEligible &&
		cmp.Or(p.header.Position.compareLog(s.position), cmp.Compare(s.options.ID, p.member.ID)) > 0
}

// updateElectionTimer follows each message that Raft has received.
func (s *Store) updateElectionTimer(sender *peer, message *raftpb.Message) {
	now := time.Now()
	if status := s.node.BasicStatus(); status.Lead == sender.member.ID && status.GetTerm() == message.GetTerm() {
		s.lastLeaderContact, s.timerStart = now, now.Add(leaderTimeout-electionTimeout)
	}
	if message.GetType() != raftpb.MsgPreVote {
		return
	}
	sender.preVote, sender.preVoteTime = message, now
	// A network outage delays the best candidate's pre-vote until the next one campaigns too.
	if s.isBetterCandidate(sender) && now.Sub(s.lastLeaderContact) < yieldTimeout {
		s.hasYielded, s.timerStart = true, now
	}
}

// isEligible reports whether this replica should become the leader if there is none.
func (s *Store) isEligible() bool {
	return s.isServing() && !s.isStopping() && s.canVote() && s.getMembership().isVoter(s.options.ID) &&
		time.Now().After(s.ineligibleDeadline) && !s.isLeadershipRequested() && s.hasMajority(func(p *peer) bool { return !p.isDiverged })
}

// isServing reports whether this replica has a leader or can expect one.
func (s *Store) isServing() bool {
	return s.state == StateLeader || s.state == StateFollower || s.state == StateElecting
}

// advanceTerm makes this replica a follower without a leader in term, if that term is newer.
func (s *Store) advanceTerm(term uint64) {
	if term > s.node.BasicStatus().GetTerm() {
		s.stepNode(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
	}
}

func (s *Store) computeState(status raft.BasicStatus) State {
	members := s.getMembership()
	switch {
	case s.isDiskStalled():
		return StateDiskStall
	case len(members.Members) > 0 && members.findMember(s.options.ID) < 0:
		return StateRemoved
	case s.isRecovering():
		return StateRecovering
	case status.RaftState == raft.StateLeader && s.hasMajority((*peer).isReachable):
		return StateLeader
	case s.findNoticeSender() != nil:
		return StateDiverged
	case status.RaftState == raft.StateFollower && status.Lead != raft.None:
		return StateFollower
	case s.hasMajority((*peer).mayBeIntact):
		return StateElecting
	default:
		return StateNoMajority
	}
}

// updateState runs after every batch of events, before any request or Raft output is handled.
func (s *Store) updateState() {
	s.verifyStart()
	status := s.node.BasicStatus()
	term, state := status.GetTerm(), s.computeState(status)
	if status.Lead != raft.None {
		s.lastLeaderTerm = term
	}
	if term != s.timerTerm {
		s.timerTerm, s.timerStart = term, time.Now()
	}
	if status.RaftState == raft.StateLeader && state != StateLeader {
		s.advanceTerm(term + 1)
	}
	if state == StateLeader && term > s.leadershipTerm && s.isTermUsed(term) {
		s.advanceTerm(term + 1)
		state = StateElecting
	}
	if state != s.state {
		s.state = state
		s.recordRemoval()
		s.options.Logger.Info("replica state changed", "state", state, "term", term, "leader", status.Lead)
		s.publishStatus()
	}

	isLeading := state == StateLeader && s.appliedTerm == term && s.cluster.Fence == nil
	if s.endLeadership != nil && (!isLeading || term != s.leadershipTerm) {
		s.endLeadership()
		s.endLeadership = nil
	}
	if isLeading && term > s.leadershipTerm && s.options.OnLeadership != nil {
		s.beginLeadership(term)
	}
	isDrained := state == StateFollower && len(s.submitted)+len(s.queued)+len(s.unconfirmed) == 0
	if s.isStopping() && (isDrained || !s.isServing() || !time.Now().Before(s.shutdownDeadline)) {
		s.stop(errStopped)
	}
}

func (s *Store) beginLeadership(term uint64) {
	ctx, cancel := context.WithCancel(s.lifetime)
	leadership := Leadership{Generation: s.cluster.Generation, Term: term}
	previousDone, done := s.leadershipDone, make(chan struct{})
	s.leadershipTerm, s.endLeadership, s.leadershipDone = term, cancel, done
	s.workers.Go(func() {
		defer close(done)
		if previousDone != nil {
			<-previousDone
		}
		s.options.OnLeadership(ctx, leadership)
	})
}

func (s *Store) isStopping() bool { return !s.shutdownDeadline.IsZero() }

// beginShutdown refuses new requests, and leaves time to finish the accepted writes and to vote for a successor.
func (s *Store) beginShutdown() {
	s.shutdownDeadline = time.Now()
	var successor *peer
	for _, peer := range s.peers {
		if peer.isReachable() && peer.header.IsEligible &&
			(successor == nil || peer.header.Position.compareLog(successor.header.Position) > 0) {
			successor = peer
		}
	}
	if successor == nil || s.state == StateElecting {
		return
	}
	s.shutdownDeadline = s.shutdownDeadline.Add(transferTimeout)
	if s.state == StateLeader {
		s.node.TransferLeader(successor.member.ID)
	}
}
