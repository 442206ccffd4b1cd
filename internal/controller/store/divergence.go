package store

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A replica that is rolled back together with its marker can elect a leader that lacks committed entries.
// A replica that has those entries is then diverged. Raft would overwrite its log or count its
// acknowledgements of other entries, so the leader checks each peer before it sends it anything.
// See docs/replication.md.

// logSummary is what a replica tells one peer about its committed entries.
type logSummary struct {
	Last      entryID `json:"last"`
	LastWrite entryID `json:"last_write"`
	// LastAcceptedWrite is zero while the machine is behind LastWrite.
	LastAcceptedWrite entryID `json:"last_accepted_write,omitzero"`
	// Notice is set by a leader for a diverged peer.
	Notice *divergenceNotice `json:"notice,omitempty"`
	// IncludedWrite answers a notice whose sender is the one that lacks writes: this log includes its last write.
	IncludedWrite entryID `json:"included_write,omitzero"`
	// RequestsLeadership asks the replicas whose last write is IncludedWrite to elect the sender, and then to take its log.
	RequestsLeadership bool `json:"requests_leadership,omitempty"`
}

// getLastAcceptedWrite covers the Notice, which can be newer than LastWrite.
func (l *logSummary) getLastAcceptedWrite() entryID {
	if l.Notice != nil {
		return cmp.Or(l.LastAcceptedWrite, l.Notice.Cluster.History.LastWrite)
	}
	return cmp.Or(l.LastAcceptedWrite, l.LastWrite)
}

// divergenceNotice has the leader's applied state, from which a diverged replica chooses the repair.
type divergenceNotice struct {
	Term    uint64       `json:"term"`
	Cluster clusterState `json:"cluster"`
}

// peerLog is the comparison of this replica's log with one peer's.
type peerLog struct {
	sentSummary, receivedSummary *logSummary
	// checkedTerm is the term in which this replica, as the leader, derived isDiverged from receivedSummary.
	checkedTerm   uint64
	isDiverged    bool
	includedWrite entryID // for sentSummary
}

// replayCluster returns the cluster state after the stored entries up to index.
func (s *Store) replayCluster(index uint64) clusterState {
	cluster := s.cluster
	entries, _ := s.disk.getEntries(cluster.History.Last.Index, index) // It fails while a snapshot is being installed.
	for _, entry := range entries {
		_, _ = cluster.applyEntry(entry) // scheduleEntries reports the error.
	}
	return cluster
}

// updateSummary runs only when contact with a peer starts or the logs have diverged. Otherwise Raft keeps
// the two logs consistent, and a new summary would cost a hello.
func (s *Store) updateSummary(p *peer) {
	status := s.node.BasicStatus()
	committed := s.replayCluster(s.storedCommitIndex).History
	summary := &logSummary{Last: committed.Last, LastWrite: committed.LastWrite}
	if s.appliedIndex >= max(committed.LastWriteIndex, s.cluster.History.LastWriteIndex) {
		summary.LastAcceptedWrite = s.getLastAcceptedWrite()
	}
	if committed.reflectsEntry(p.includedWrite) { // The log may have been discarded since.
		summary.IncludedWrite, summary.RequestsLeadership = p.includedWrite, s.requestsLeadership
	}
	if p.isDiverged && p.checkedTerm == status.GetTerm() && status.RaftState == raft.StateLeader {
		summary.Notice = &divergenceNotice{Term: status.GetTerm(), Cluster: s.cluster}
	}
	if !reflect.DeepEqual(summary, p.sentSummary) {
		p.sentSummary = summary
	}
}

func (p *peer) receiveSummary(summary *logSummary) {
	if summary != p.receivedSummary {
		p.receivedSummary, p.checkedTerm, p.isDiverged = summary, 0, false
	}
}

// checkPeerLogs runs on the leader before Raft's messages are sent.
func (s *Store) checkPeerLogs() {
	for _, p := range s.peers {
		if status := s.node.BasicStatus(); status.RaftState == raft.StateLeader && p.checkedTerm != status.GetTerm() {
			s.checkPeerLog(p, status.GetTerm(), status.GetCommit())
		}
	}
}

func (s *Store) checkPeerLog(p *peer, term, commitIndex uint64) {
	summary, stored := p.receivedSummary, s.replayCluster(math.MaxUint64)
	switch {
	case summary == nil || stored.History.containsEntry(summary.Last):
		p.checkedTerm, p.isDiverged = term, false
	case stored.History.Last.Index < min(summary.Last.Index, commitIndex):
		// The followers' disks are ahead of the leader's.
	case p.header.Position.LogTerm >= term:
		// This leader is deposed, or could not take the peer past its marker after a repair.
		s.advanceTerm(max(term+1, p.header.Position.Term))
	default:
		p.checkedTerm, p.isDiverged = term, true
		s.options.Logger.Error("a replica has committed entries that the leader lacks", "replica", p.member.Name, "index", summary.Last.Index)
		if stored.Fence == nil && !stored.History.reflectsEntry(summary.getLastAcceptedWrite()) {
			proposal := newFenceProposal(fence{HighWaterMark: HighWaterMark{Generation: stored.Generation}, Replica: p.member.Name}, stored)
			proposal.header = entryHeader{Kind: proposal.kind, Term: term}
			s.stepNode(s.buildProposalMessage(proposal))
		}
	}
}

// canSendMessage holds back a leader's entries until it has a current summary of the peer's log, and its
// heartbeats too if that log has diverged. Votes pass, because the repair needs a leader.
func (p *peer) canSendMessage(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgSnap:
		return !p.isDiverged && p.checkedTerm == message.GetTerm() && p.isReachable()
	case raftpb.MsgHeartbeat, raftpb.MsgReadIndexResp, raftpb.MsgTimeoutNow:
		return !p.isDiverged
	}
	return true
}

// findNoticeSender returns the leader that reports this replica as diverged, or nil.
func (s *Store) findNoticeSender() *peer {
	for _, p := range s.peers {
		if summary := p.receivedSummary; summary != nil && summary.Notice != nil && summary.Notice.Term == p.header.Position.Term && p.isReachable() {
			return p
		}
	}
	return nil
}

func (s *Store) tickDivergence() {
	for _, p := range s.peers {
		p.isDiverged = p.isDiverged && s.state != StateFollower
		if !p.isReachable() || p.isDiverged || p.sentSummary.Notice != nil {
			s.updateSummary(p)
		}
	}
	if s.state == StateFollower || s.endLeadership != nil {
		s.setLacksWrites(false)
		s.setLeadershipRequest(false, entryID{})
	}
	if s.state == StateLeader && s.isLeadershipRequested() {
		s.advanceTerm(s.node.BasicStatus().GetTerm() + 1)
	}
	leader := s.findNoticeSender()
	if leader == nil || s.appliedIndex != s.node.BasicStatus().GetCommit() {
		return
	}
	own, other := s.cluster, leader.receivedSummary.Notice.Cluster
	otherWrite := leader.receivedSummary.getLastAcceptedWrite()
	hasOtherWrites, hasLostWrites := own.History.reflectsEntry(otherWrite), !other.History.reflectsEntry(s.getLastAcceptedWrite())
	if !hasOtherWrites {
		s.setLacksWrites(true)
	}
	switch {
	case other.History.containsEntry(own.History.Last):
		// The notice concerns a log that was already discarded.
	case other.Fence != nil && !other.History.reflectsEntry(own.History.Last) && hasOtherWrites && reflect.DeepEqual(own.Membership, other.Membership):
		s.proposeAdoption(leader)
	case !hasLostWrites && s.isDiskIdle():
		if err := s.discardLog(); err != nil {
			s.stop(fmt.Errorf("discard diverged log %s: %w", s.disk.getLogPath(), err))
		}
	case hasLostWrites && hasOtherWrites:
		leader.includedWrite = otherWrite
		s.updateSummary(leader)
		if other.Fence != nil && own.Membership.isVoter(s.options.ID) { // An adoption cannot change the membership.
			s.setLeadershipRequest(true, otherWrite)
		}
	}
}

func (s *Store) setLeadershipRequest(isRequested bool, includedWrite entryID) {
	if !s.requestsLeadership && !isRequested {
		return
	}
	s.requestsLeadership = isRequested
	for _, p := range s.peers {
		p.includedWrite = includedWrite
		s.updateSummary(p)
	}
}

// isLeadershipRequested reports whether a peer has every write of this fenced cluster, and a lost change of the membership.
func (s *Store) isLeadershipRequested() bool {
	return s.cluster.Fence != nil && s.countVotingPeers(func(p *peer) bool {
		summary := p.receivedSummary
		return p.isReachable() && summary != nil && summary.RequestsLeadership && s.hasNoAcceptedWriteAfter(s.cluster.History, summary.IncludedWrite)
	}) > 0
}

func (s *Store) setLacksWrites(lacksWrites bool) {
	if s.marker.LacksWrites != lacksWrites {
		s.marker.LacksWrites, s.nextBatch.isMarkerDirty = lacksWrites, true
	}
}

// hasEveryStoredWrite reports whether a diverged peer has shown that this log's further entries hold no write.
func (s *Store) hasEveryStoredWrite(p *peer) bool {
	return p.receivedSummary != nil && p.receivedSummary.IncludedWrite != entryID{} && s.isDiskIdle() && !s.node.HasReady() &&
		s.hasNoAcceptedWriteAfter(s.replayCluster(math.MaxUint64).History, p.receivedSummary.IncludedWrite)
}

func (s *Store) isDiskIdle() bool {
	return s.diskDeadline.IsZero() && len(s.nextBatch.messages)+len(s.nextResponses) == 0 && s.nextBatch.compaction == nil
}

// discardLog sets aside a diverged log whose writes the leader has. The replica then catches up like one
// with an empty data directory.
func (s *Store) discardLog() error {
	if err := s.disk.preserveLog(divergedLogFileName); err != nil {
		return err
	}
	members := s.getMembership()
	s.disk.clearMemory()
	s.disk.hasInvalidTail, s.uncompactedSize, s.lastAdoptionTime = false, 0, time.Time{}
	if err := s.loadState(); err != nil {
		return err
	}
	s.updatePeers(members)
	for _, p := range s.peers {
		s.updateSummary(p)
	}
	return nil
}
