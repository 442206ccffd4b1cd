package store

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// peerStallTimeout is how long a reachable voter may lack a committed entry, or be unable to serve, before it is reported.
	peerStallTimeout = diskTimeout + contactTimeout
	// leaderStallTimeout is how long a leader may commit nothing. An entry can wait for two disk writes of a follower.
	leaderStallTimeout = 2*diskTimeout + contactTimeout
	// stallTimeoutPerByte extends it. It assumes only 1 Mbit/s, because a new leader repeats the transfer.
	stallTimeoutPerByte = 8 * time.Microsecond
)

// progress is a log index and the time since which its owner has waited at it.
type progress struct {
	index uint64
	start time.Time
}

func (p *peer) isStalled() bool {
	return p.isIntact() && !p.member.IsLearner && time.Since(p.progress.start) > peerStallTimeout
}

func (s *Store) tickProgress() {
	status := s.node.BasicStatus()
	current := progress{index: status.GetCommit(), start: time.Now()}
	for _, p := range s.peers {
		if !p.isIntact() || p.member.IsLearner || p.header.IsEligible && p.header.Position.LogIndex >= p.progress.index {
			p.progress = current
		}
	}
	if s.state != StateLeader || current.index >= s.position.LogIndex || current.index != s.commitProgress.index {
		s.commitProgress = current
		return
	}
	// Heartbeats can pass where entries do not, as on a path that drops large datagrams.
	canPeersElect := s.countVotingPeers(func(p *peer) bool { return p.isReachable() && p.header.IsEligible }) > s.getMembership().countVoters()/2
	if stall := time.Since(s.commitProgress.start) - leaderStallTimeout; stall > 0 && canPeersElect && stall > s.estimateTransferTime(current.index) {
		s.options.Logger.Warn("the leader steps down because its entries reach no majority; check its MTU and the followers' disks", "commit_index", current.index)
		s.ineligibleDeadline = time.Now().Add(leaderStallTimeout) // Its log is the longest, so it would win again.
		s.advanceTerm(status.GetTerm() + 1)
	}
}

// estimateTransferTime bounds how long a leader needs to send a majority the entries after commitIndex.
func (s *Store) estimateTransferTime(commitIndex uint64) time.Duration {
	entries, _ := s.disk.getEntryBatch(commitIndex, s.position.LogIndex, maxBatchSize) // Uncommitted entries are never compacted.
	size := getPayloadSize(&raftpb.Message{Entries: entries})
	if !s.hasMajority(func(p *peer) bool { return p.isIntact() && p.header.Position.LogIndex >= commitIndex }) {
		size += s.snapshotSize + 2*max(s.compactionSize, s.snapshotSize) // The log reaches back to the previous snapshot.
	}
	return time.Duration(size) * stallTimeoutPerByte
}
