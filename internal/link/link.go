// Package link measures the paths between two nodes: liveness, delay, loss and datagram size. It
// decides when to probe and acknowledge, and which provider to use. PoPs and edges share it.
//
// It performs no I/O. Every time is a reading of the node's monotonic clock, whose origin is at
// least an hour in the past, so that 0 means "long ago".
package link

import (
	"iter"
	"math"
	"math/bits"
	"time"

	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/wire"
)

// Never is the deadline of a timer that is not running.
const Never time.Duration = math.MaxInt64

// Profile is how actively one end of a link measures it.
type Profile struct {
	// ProbeInterval is the time between scheduled probes of each path. With 0 the link is probed
	// only when traffic goes unacknowledged.
	ProbeInterval time.Duration
	// Backbone marks a link between PoPs. Both ends probe, so probes acknowledge each other.
	Backbone bool
}

// ProviderSet is a bitmap indexed by provider ID.
type ProviderSet uint8

// Add inserts provider.
func (s *ProviderSet) Add(provider wire.ProviderID) { *s |= 1 << provider }

// Contains reports whether provider is in the set. It is false for wire.AnyProvider.
func (s ProviderSet) Contains(provider wire.ProviderID) bool { return s>>provider&1 != 0 }

// Len returns the number of providers.
func (s ProviderSet) Len() int { return bits.OnesCount8(uint8(s)) }

// All yields the providers in ascending order.
func (s ProviderSet) All() iter.Seq[wire.ProviderID] {
	return func(yield func(wire.ProviderID) bool) {
		for rest := uint8(s); rest != 0; rest &= rest - 1 {
			if !yield(wire.ProviderID(bits.TrailingZeros8(rest))) {
				return
			}
		}
	}
}

// Link is one node's view of all paths to and from one peer. It is not safe for concurrent use.
type Link struct {
	monitor   *Monitor
	profile   Profile
	heartbeat Heartbeat
	// phase offsets the probe schedule, so that a node's probes are spread evenly in time.
	phase time.Duration
	paths []*path
	// pathsByProvider saves each datagram a cache miss on every other path.
	pathsByProvider [wire.MaxProviders]*path
	selection       Selection
	// peerDamper counts failures of all paths at once, which say nothing about any one path.
	peerDamper health.Health
	check      check
	ackTimer   ackTimer
	// These are from the peer's last wire.Ack.
	peerLateness      time.Duration
	isPeerOverflowing bool
	// peerOverloadAt is when an acknowledgement last showed the peer to be overloaded.
	peerOverloadAt time.Duration
	checkBudget    probeBudget
	// readAt is the argument of the last Poll, and lastArrivalAt the latest Reception.ArrivedAt.
	readAt, lastArrivalAt time.Duration
	// confirmedAt is the latest confirmedAt of any path, and lastAckAt when one last advanced.
	confirmedAt, lastAckAt time.Duration
	// releasedAt is when the datagrams of the last silence left, if something beside this node held them.
	releasedAt time.Duration
	// resetAt is when the peer was first heard.
	resetAt time.Duration
	// lastTrafficAt is when customer traffic was last sent on any path.
	lastTrafficAt time.Duration
	admitsProbes  func(time.Duration, wire.ProviderID) bool
}

// path is the pair of paths to and from the peer on one provider.
type path struct {
	provider  wire.ProviderID
	isDrained bool
	// overloadedUntil is set by AvoidOverloadedPath.
	overloadedUntil time.Duration

	liveness liveness
	delay    delayEstimator
	loss     lossTest
	size     sizeDetector
	lastAck  wire.Ack
	// confirmedAt is the send time of the latest acknowledged datagram.
	confirmedAt              time.Duration
	sentBytes, receivedBytes uint64

	// nextTurnAt is 0 unless another path takes this one's turn in the schedule.
	nextProbeAt, nextTurnAt time.Duration
	// lastFastRequestAt is when a probe or packet last asked for wire.AckFast.
	lastFastRequestAt time.Duration
	// fastRequestCount counts such requests since lastFillAt.
	fastRequestCount int
	lastFillAt       time.Duration
	// Expedited customer traffic has flowed without a pause from expeditedSince to lastExpeditedAt.
	expeditedSince, lastExpeditedAt time.Duration

	inbound inbound
}

func (p *path) carriesExpedited(now time.Duration) bool {
	return now-p.lastExpeditedAt < expeditedLinger
}

// New returns a link without paths. phase is any random duration.
func New(monitor *Monitor, phase time.Duration) *Link {
	return &Link{monitor: monitor, phase: phase}
}

// SetProfile changes how the link is measured. Poll must follow.
func (l *Link) SetProfile(profile Profile) { l.profile = profile }

// Heartbeat is what a link's extra probes of every path must detect.
type Heartbeat uint8

// Heartbeats.
const (
	NoHeartbeat Heartbeat = iota
	// BackboneHeartbeat shows a PoP that it is cut off.
	BackboneHeartbeat
	// PortHeartbeat also shows the failure of a port, fast enough for calls if the node has any.
	PortHeartbeat
)

// SetHeartbeat changes the link's heartbeat. Poll must follow.
func (l *Link) SetHeartbeat(heartbeat Heartbeat) { l.heartbeat = heartbeat }

// SetProviders sets the providers that both nodes have a port on, and those of them that are
// drained at either end. It keeps the state of the remaining paths. Poll must follow.
func (l *Link) SetProviders(providers, drained ProviderSet) {
	var paths []*path
	for provider := range providers.All() {
		current := l.findPath(provider)
		if current == nil {
			current = &path{provider: provider, nextProbeAt: Never}
		}
		current.isDrained = drained.Contains(provider)
		paths = append(paths, current)
	}
	l.paths = paths
	clear(l.pathsByProvider[:])
	for _, current := range paths {
		l.pathsByProvider[current.provider] = current
	}
}

func (l *Link) findPath(provider wire.ProviderID) *path {
	if int(provider) < len(l.pathsByProvider) {
		return l.pathsByProvider[provider]
	}
	return nil
}

// Reset forgets all that depends on the peer's clock and counters, because the peer has started
// anew, and probes every path. Poll must follow.
func (l *Link) Reset(now time.Duration) {
	if l.resetAt != 0 {
		l.peerDamper.RecordFault(now-health.MinFlapDuration, health.TimedOut) // However short, a restart is no false alarm.
	}
	// A restart explains the failure, so only a repeated one is held down.
	l.peerDamper.RecordRecovery(now, now, 0)
	for _, current := range l.paths {
		*current = path{
			provider:      current.provider,
			isDrained:     current.isDrained,
			sentBytes:     current.sentBytes,
			receivedBytes: current.receivedBytes,
			nextProbeAt:   Never,
			size:          sizeDetector{nextProbeAt: l.getNextSlot(now, current, idleSizeProbeInterval)},
			liveness:      liveness{damper: current.liveness.damper},
		}
		current.liveness.damper.CancelFailure()
	}
	l.resetAt = now
	l.CheckPaths()
}

// RecordSend notes wireBytes sent on provider. request is what the customer traffic among them
// asked for. It returns the time by which Poll must be called.
func (l *Link) RecordSend(now time.Duration, provider wire.ProviderID, request wire.AckRequest, wireBytes int) time.Duration {
	sent := l.findPath(provider)
	if sent == nil {
		return Never
	}
	sent.sentBytes += uint64(wireBytes)
	if request == wire.AckNone {
		return Never
	}
	l.lastTrafficAt = now
	deadline := l.expectAck(now, sent, request)
	if request == wire.AckFast {
		if !sent.carriesExpedited(now) {
			sent.expeditedSince, deadline = now, min(deadline, now+pauseInterval)
		}
		sent.lastExpeditedAt = now
		if now-l.monitor.expeditedAt.load() > time.Second {
			l.monitor.expeditedAt.store(now)
		}
	}
	// A lane that loses every datagram shows no counter gap, so large traffic needs probes of its own.
	if wireBytes > LimitedMTU && l.delivers(sent) {
		sent.size.requestProbe(now, true)
		deadline = min(deadline, sent.size.nextProbeAt)
	}
	return deadline
}

// HandleAcks processes the acknowledgements of providers, which arrived together on provider
// arrival. It returns the time by which Poll must be called.
func (l *Link) HandleAcks(now time.Duration, arrival wire.ProviderID, providers ProviderSet, acks *[wire.MaxProviders]wire.Ack) time.Duration {
	pollAt := Never
	for provider := range providers.All() {
		acked, ack := l.findPath(provider), acks[provider]
		if acked == nil {
			continue
		}
		pollAt = min(pollAt, l.handleAck(now, arrival, acked, ack))
		if state := &acked.liveness; state.isPeerPortDown != ack.IsPortDown || state.isPeerPortHeldDown != ack.IsPortHeldDown {
			state.isPeerPortDown, state.isPeerPortHeldDown, pollAt = ack.IsPortDown, ack.IsPortHeldDown, now
		}
	}
	if providers.Len() < 2 {
		return pollAt
	}
	for _, judged := range l.paths {
		ack := &acks[judged.provider]
		if !providers.Contains(judged.provider) || ack.Backlog >= wire.MaxAckDuration {
			continue
		}
		// What was sent until missingUntil was due before a datagram that has arrived on another path.
		var missingUntil time.Duration
		for _, other := range l.paths {
			if other != judged && providers.Contains(other.provider) && other.liveness.isAlive && acks[other.provider].SendTime == other.lastAck.SendTime {
				missingUntil = max(missingUntil, other.confirmedAt+other.delay.getBase().Sub(judged.delay.getBase()))
			}
		}
		if l.judgePath(now, missingUntil-ack.Backlog, judged) {
			pollAt = now
		}
	}
	return pollAt
}

func (l *Link) handleAck(now time.Duration, arrival wire.ProviderID, acked *path, ack wire.Ack) time.Duration {
	age := wire.NewTimestamp(now).Sub(ack.SendTime)
	// The peer repeats its last acknowledgement while a path is down, and timestamps wrap.
	if ack.SendTime == acked.lastAck.SendTime || age < 0 || age > maxAckAge || now-age <= acked.confirmedAt {
		return Never
	}
	sentAt, previousRank := now-age, l.rankPath(now, acked)
	l.peerLateness, l.isPeerOverflowing = ack.Lateness, ack.IsOverflowing
	if ack.IsOverflowing || ack.Lateness >= overloadLateness {
		l.peerOverloadAt = now
	}
	// The path lost nothing: the peer was late, or the opposite direction failed.
	if !acked.liveness.isAlive && ack.IsUninterrupted {
		l.peerDamper.CancelFailure()
		acked.liveness.damper.CancelFailure()
	}
	wasInterrupted := l.confirmPath(now, sentAt, acked)
	acked.confirmedAt = sentAt
	l.evaluateSizeProbe(now, acked, ack.FullSizeAge)
	// A peer that overflows counts no gaps, so its samples would clear a lossy path.
	needsPoll := !wasInterrupted && !ack.IsOverflowing && l.addLossSamples(now, acked, ack)
	acked.lastAck = ack
	l.addDelaySample(now, acked, arrival, ack.ReceiveTime-ack.SendTime)
	if needsPoll || l.check.isSilent || l.check.overdue.Contains(ack.Provider) || l.rankPath(now, acked) != previousRank {
		return now
	}
	return acked.size.nextProbeAt
}
