package store

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Raft assumes that a disk never loses what it has synced. This file removes that assumption. A replica
// is recovering while its log is behind marker.Floor: it stores what a leader sends, but it does not vote,
// campaign or answer. Three high-water marks detect a rollback, each covering the loss of the one before it:
// the marker (checkMarker), the peers' records (checkPeerRecord) and the PoPs (CheckHighWaterMark).

func (s *Store) isRecovering() bool { return s.hasLostData() || s.isMarkerCopied() }

func (s *Store) hasLostData() bool {
	return !s.marker.IsComplete || s.position.compareLog(s.marker.Floor) < 0
}

// checkMarker compares the loaded log with the marker.
func (s *Store) checkMarker() error {
	snapshot, cluster, _, err := s.disk.loadSnapshot()
	if err != nil {
		return err
	}
	if s.marker.isBefore(cluster.generationID) {
		s.marker = newMarker(cluster.generationID)
	}
	if cluster.isBefore(s.marker.generationID) && !raft.IsEmptySnap(snapshot) {
		if err := s.disk.preserveLog(previousLogFileName); err != nil {
			return err
		}
		s.disk.clearMemory()
	}
	if s.marker.setAddresses(s.options.Addresses); s.isMarkerCopied() {
		s.options.Logger.Warn(unconfirmedCopyMessage)
	}
	if s.updatePosition(); !s.hasLostData() {
		return nil
	}
	s.options.Logger.Warn("replica is new, or its log or marker was lost: waiting to catch up from an intact majority",
		"last_index", s.position.LogIndex, "expected_index", s.marker.Floor.LogIndex, "has_marker", s.marker.IsComplete)
	if s.disk.hasInvalidTail {
		return s.disk.preserveLog(corruptLogFileName)
	}
	return nil
}

// checkPeerRecord exchanges high-water marks with the sender of a frame.
func (s *Store) checkPeerRecord(sender *peer, header frameHeader) {
	if record := s.marker.Peers[sender.member.ID]; record.raiseTo(header.Position) {
		s.marker.Peers[sender.member.ID] = record
		s.hasUnsavedRecords = true
	}
	if s.marker.Floor.raiseTo(header.Record) {
		if s.marker.IsComplete {
			s.options.Logger.Warn("rollback marker is rolled back: waiting to catch up from an intact majority",
				"peer", sender.member.Name, "last_index", s.position.LogIndex, "expected_index", header.Record.LogIndex)
		}
		s.marker.IsComplete, s.nextBatch.isMarkerDirty = false, true
	}
	if !s.marker.IsComplete {
		s.rebuildMarker()
	}
}

// rebuildMarker bounds what this replica may have promised before it lost its marker. Peers' records lag,
// so it takes the positions of enough other voters that every majority includes one of them.
func (s *Store) rebuildMarker() {
	if s.hasIntactPeerInEveryMajority() {
		s.marker.Floor.raiseTo(s.adoptHighestTerm())
		s.marker.IsComplete = true
	}
}

func (s *Store) hasIntactPeerInEveryMajority() bool {
	return s.countVotingPeers((*peer).isIntact) >= (s.getMembership().countVoters()+1)/2
}

// adoptHighestTerm enters the highest term of any peer, and returns the highest position.
func (s *Store) adoptHighestTerm() position {
	highest := s.marker.Floor
	for _, peer := range s.peers {
		highest.raiseTo(peer.header.Position)
	}
	// The vote in that term is unknown, so no other candidate gets one.
	s.marker.Floor.Term, s.marker.Floor.Vote, s.nextBatch.isMarkerDirty = highest.Term, s.options.ID, true
	s.advanceTerm(highest.Term)
	return highest
}

// admitMessage decides whether Raft receives a peer's message, and corrects what a rollback made false.
func (s *Store) admitMessage(sender *peer, message *raftpb.Message) bool {
	isTermUnknown := !s.marker.IsComplete || s.isMarkerCopied() && !s.isVerified
	if isTermUnknown || s.isDiskStalled() || message.GetFrom() != sender.member.ID || message.GetTo() != s.options.ID {
		return false
	}
	if kind := message.GetType(); (kind == raftpb.MsgPreVote || kind == raftpb.MsgVote) && s.hasEveryStoredWrite(sender) {
		message.LogTerm = message.Term // Raft would prefer this log, whose last term a rollback has erased.
	}
	switch floor := s.marker.Floor; message.GetType() {
	case raftpb.MsgVote:
		hasVotedForOther := message.GetTerm() == floor.Term && floor.Vote != 0 && floor.Vote != message.GetFrom()
		return s.canGrantVote(message) && !hasVotedForOther
	case raftpb.MsgPreVote:
		return s.canGrantVote(message)
	case raftpb.MsgVoteResp:
		return s.canVote()
	case raftpb.MsgPreVoteResp:
		return s.canVote() && !s.hasYielded
	case raftpb.MsgTimeoutNow:
		return s.isEligible()
	case raftpb.MsgProp, raftpb.MsgReadIndex:
		return s.node.BasicStatus().RaftState == raft.StateLeader
	case raftpb.MsgSnap:
		s.hasState = true
	case raftpb.MsgHeartbeat:
		// The commit index relies on earlier acknowledgements. It holds only for a prefix of this leader's log.
		if s.position.LogTerm != message.GetTerm() || s.position.LogIndex < message.GetCommit() {
			message.Commit = nil
		}
	case raftpb.MsgAppResp:
		if message.GetReject() && message.GetRejectHint() < s.getMatchIndex(sender) {
			s.resendLostEntries(sender)
			return false
		}
	}
	return true
}

// getMatchIndex returns the highest index that a peer has acknowledged to this leader, or 0 on a follower.
func (s *Store) getMatchIndex(p *peer) (matchIndex uint64) {
	s.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == p.member.ID {
			matchIndex = progress.Match
		}
	})
	return matchIndex
}

// resendLostEntries sends a follower what it acknowledged and then lost, which Raft never resends within
// a term. To the follower, the message is an ordinary delayed duplicate.
func (s *Store) resendLostEntries(p *peer) {
	if p.bulk.finishedCount.Load() < p.bulk.countAtResend {
		p.lastResend = time.Now() // The interval starts at the end of the transfer.
	}
	commitIndex, matchIndex := p.header.CommitIndex, s.getMatchIndex(p)
	if commitIndex >= matchIndex || time.Since(p.lastResend) < retryInterval {
		return
	}
	p.lastResend = time.Now()
	status := s.node.BasicStatus()
	message := &raftpb.Message{From: new(s.options.ID), To: new(p.member.ID), Term: status.Term}
	logTerm, termErr := s.disk.memory.Term(commitIndex)
	if entries, err := s.disk.getEntries(commitIndex, matchIndex); err == nil && termErr == nil {
		message.Type, message.Commit = raftpb.MsgApp.Enum(), status.Commit
		message.LogTerm, message.Index, message.Entries = &logTerm, &commitIndex, entries
	} else if message.Snapshot, err = s.disk.memory.Snapshot(); err == nil {
		message.Type = raftpb.MsgSnap.Enum()
	}
	s.sendFrame(p, message)
	p.bulk.countAtResend = p.bulk.enqueuedCount
}

// followsLostEntries reports whether p would reject an append until resendLostEntries has filled the gap before it.
func (s *Store) followsLostEntries(p *peer, message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp && p.header.IsRecovering && p.header.Position.LogIndex < s.getMatchIndex(p)
}
