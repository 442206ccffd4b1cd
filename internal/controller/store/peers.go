package store

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
)

// lateFrameTimeout is how long after a peer's restart frames of its previous process can arrive.
const lateFrameTimeout = 5 * time.Second

// peer is the event loop's view of another member.
type peer struct {
	member Member
	// Entries and snapshots have their own connection, so that they do not delay heartbeats and votes.
	control, bulk *sender
	stopSenders   context.CancelFunc

	// bootID is that of the latest hello, and frameBootID that of the latest frame.
	bootID, frameBootID uint64
	// bootTime is when bootID changed, and copyTime when frames last alternated between two processes.
	bootTime, copyTime time.Time
	processes          []process

	// The next three fields are from the latest hello. While the peer is unreachable, addresses can be from another peer's.
	isUnconfirmedCopy bool
	addresses         []string
	probeReport       probeReport

	software    *vasterlinev1.Software
	header      frameHeader // the latest on the control connection
	clock       clockSample // also from there, because a large entry can delay a hello on the other
	popContact  PoPContact  // likewise
	lastContact time.Time
	lastResend  time.Time
	progress    progress
	preVote     *raftpb.Message // the latest
	preVoteTime time.Time
	peerLog
}

func (p *peer) isReachable() bool { return time.Since(p.lastContact) < contactTimeout }

func (p *peer) wasContacted() bool { return !p.lastContact.IsZero() }

func (p *peer) isIntact() bool { return p.isReachable() && !p.header.IsRecovering }

func isBulkMessage(message *raftpb.Message) bool {
	kind := message.GetType()
	return kind == raftpb.MsgApp || kind == raftpb.MsgSnap || kind == raftpb.MsgProp
}

func (s *Store) countVotingPeers(predicate func(*peer) bool) (count int) {
	for _, member := range s.getMembership().Members {
		if peer := s.peers[member.ID]; peer != nil && !member.IsLearner && predicate(peer) {
			count++
		}
	}
	return count
}

// hasMajority reports whether this replica and the peers that satisfy predicate are a majority of the voters.
func (s *Store) hasMajority(predicate func(*peer) bool) bool {
	members, count := s.getMembership(), s.countVotingPeers(predicate)
	if members.isVoter(s.options.ID) {
		count++
	}
	return count > members.countVoters()/2
}

func (s *Store) hasAllVoters(predicate func(*peer) bool) bool {
	return s.countVotingPeers(func(p *peer) bool { return !predicate(p) }) == 0
}

// updatePeers adopts a membership if it is the newest, and connects to its members. It also stays
// connected to the applied membership, whose votes Raft needs until it has applied the newer one.
func (s *Store) updatePeers(candidate membership) {
	if candidate.Index > s.getMembership().Index {
		s.storeHello(candidate)
	}
	members := map[uint64]Member{}
	for _, member := range slices.Concat(s.cluster.Membership.Members, s.getMembership().Members) {
		members[member.ID] = member
	}
	delete(members, s.options.ID)
	for id, p := range s.peers {
		if _, isMember := members[id]; !isMember {
			s.sendFrame(p, nil) // This delivers the new membership.
			s.removedPeers[p] = true
			time.AfterFunc(contactTimeout, func() {
				p.stopSenders()
				s.postEvent(func() { delete(s.removedPeers, p) })
			})
			delete(s.peers, id)
		}
	}
	for id, member := range members {
		p := s.peers[id]
		if p == nil {
			p = &peer{progress: progress{start: time.Now()}}
			s.peers[id] = p
		}
		needsSenders := p.stopSenders == nil || !slices.Equal(p.member.Addresses, member.Addresses)
		if p.member = member; needsSenders {
			s.restartSenders(p)
		}
	}
	if len(members) > 0 {
		maps.DeleteFunc(s.marker.Peers, func(id uint64, _ position) bool { return s.peers[id] == nil })
	}
	s.publishStatus()
}

func (s *Store) restartSenders(p *peer) {
	if p.stopSenders != nil {
		p.stopSenders()
	}
	s.updateSummary(p)
	ctx, cancel := context.WithCancel(s.lifetime)
	p.stopSenders = cancel
	p.control = s.startSender(ctx, p.member, slog.LevelWarn, p.addresses...)
	p.bulk = s.startSender(ctx, p.member, slog.LevelDebug, p.addresses...)
}

// sendMessage delivers a message from Raft, which tolerates its loss.
func (s *Store) sendMessage(message *raftpb.Message) {
	id := message.GetTo()
	if id == s.options.ID {
		s.stepNode(message)
		return
	}
	// The probe that follows a snapshot uses the same connection, so a queued snapshot counts as finished.
	snapshotStatus := raft.SnapshotFinish
	if p := s.peers[id]; p == nil || s.followsLostEntries(p, message) || !s.sendFrame(p, message) {
		snapshotStatus = raft.SnapshotFailure
		s.node.ReportUnreachable(id)
	}
	if message.GetType() == raftpb.MsgSnap {
		s.node.ReportSnapshot(id, snapshotStatus)
	}
}

// sendPeriodicFrames skips the peers that get this leader's heartbeats. Two frames in one packet exceed
// the size up to which the transport uses every provider, and one provider's outage could start an election.
func (s *Store) sendPeriodicFrames() {
	for id, p := range s.peers {
		if s.state != StateLeader || p.isDiverged || s.cluster.Membership.findMember(id) < 0 {
			s.sendFrame(p, nil)
		}
	}
}

// sendFrame queues a frame with an optional message, and reports whether the connection accepted it.
func (s *Store) sendFrame(p *peer, message *raftpb.Message) bool {
	connection := p.control
	if isBulkMessage(message) {
		connection = p.bulk
	}
	return p.canSendMessage(message) && connection.enqueueFrame(frame{
		message: message, summary: p.sentSummary, members: s.Status().Members, header: s.buildFrameHeader(p.member.ID),
	})
}

func (s *Store) buildFrameHeader(recipientID uint64) frameHeader {
	return frameHeader{
		Position:     s.position,
		Record:       s.marker.Peers[recipientID],
		CommitIndex:  s.storedCommitIndex,
		IsRecovering: s.isRecovering(),
		IsEligible:   s.isEligible(),
	}
}

func (s *Store) receiveHello(id uint64, received *hello) {
	if !s.checkGeneration(received.generationID) {
		s.announceGeneration(id, received)
		return
	}
	s.updatePeers(received.Membership)
	p := s.peers[id]
	if p == nil {
		return
	}
	if p.recordProcess(received); p.isRefused(received.BootID) {
		return
	}
	hasAddressChange := !slices.Equal(p.addresses, received.Addresses)
	p.addresses, p.probeReport = received.Addresses, received.ProbeReport
	if p.bootID == 0 && p.addresses != nil && !slices.Equal(p.addresses, p.member.Addresses) {
		s.restartSenders(p)
	}
	if p.bootID != 0 && p.bootID != received.BootID {
		s.restartSenders(p) // Connections to the previous process would fail only after a timeout.
		s.node.ReportUnreachable(id)
		p.bootTime = time.Now()
	}
	p.bootID, p.software, p.isUnconfirmedCopy = received.BootID, received.Software, received.IsUnconfirmedCopy
	if hasAddressChange && !slices.Equal(p.addresses, p.member.Addresses) {
		s.storeHello(s.getMembership())
	}
	s.adoptPeerAddresses(received)
}

// mapUnregisteredAddresses returns hello.PeerAddresses.
func (s *Store) mapUnregisteredAddresses(members membership) map[uint64][]string {
	addresses := map[uint64][]string{}
	for _, member := range members.Members {
		if p := s.peers[member.ID]; p != nil && p.bootID != 0 && p.addresses != nil && !slices.Equal(p.addresses, member.Addresses) {
			addresses[member.ID] = p.addresses
		}
	}
	return addresses
}

// adoptPeerAddresses connects replicas that have changed their addresses at once. Each has only the others' old ones,
// and none can register its own without a leader.
func (s *Store) adoptPeerAddresses(received *hello) {
	hasMoved := s.isMarkerCopied() || slices.ContainsFunc(s.getMembership().Members, func(member Member) bool {
		return member.ID == s.options.ID && !slices.Equal(member.Addresses, s.options.Addresses)
	})
	for id, addresses := range received.PeerAddresses {
		if p := s.peers[id]; p != nil && hasMoved && !p.isReachable() && !slices.Equal(p.addresses, addresses) {
			p.addresses = addresses
			s.restartSenders(p)
		}
	}
}

func (s *Store) receiveFrame(id uint64, origin *hello, received frame) {
	p, message := s.peers[id], received.message
	if p == nil || origin.generationID != s.marker.generationID {
		s.announceGeneration(id, origin)
		s.announceRemoval(id, origin)
		return
	}
	if p.frameBootID != 0 && p.frameBootID != origin.BootID && time.Since(p.bootTime) > lateFrameTimeout {
		p.copyTime = time.Now()
	}
	if p.frameBootID = origin.BootID; p.isRefused(origin.BootID) {
		return
	}
	if !isBulkMessage(message) {
		if !p.isReachable() {
			s.updateSummary(p)
		}
		p.receiveSummary(received.summary)
		p.header, p.clock, p.popContact, p.lastContact = received.header, origin.clock, origin.PoPContact, time.Now()
		s.adoptPeerClocks(origin)
	}
	s.checkPeerRecord(p, received.header)
	if message == nil {
		return
	}
	if message.GetType() == raftpb.MsgHeartbeatResp && p.header.IsRecovering {
		s.resendLostEntries(p)
	}
	if s.admitMessage(p, message) {
		s.stepNode(message)
		s.updateElectionTimer(p, message)
	}
}
