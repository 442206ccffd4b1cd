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
	"sync/atomic"
	"time"

	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/scheduler"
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
	// IsLocal marks a link that crosses no provider's network, so it shares no evidence with other links.
	IsLocal bool
	// ProbesEdge marks a PoP's link to an edge that has a ProbeInterval all the same.
	ProbesEdge bool
	// IsMetered leaves out the tests of size and loss while the link carries no traffic.
	IsMetered bool
	// IsSpare leaves the return of a peer that is down to the scheduled probes.
	IsSpare bool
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
	monitor *Monitor
	// pool is that of monitor, unless the link is local.
	pool      *pool
	profile   Profile
	heartbeat Heartbeat
	// phase offsets the probe schedule, so that a node's probes are spread evenly in time.
	phase time.Duration
	paths []*path
	// pathsByProvider saves each datagram a cache miss on every other path.
	pathsByProvider [wire.MaxProviders]atomic.Pointer[path]
	selection       Selection
	// peerHealth counts failures of all paths at once, which say nothing about any one path.
	peerHealth health.Health
	check      check
	line       line
	ackTimer   ackTimer
	// These are from the peer's last wire.Ack.
	peerSchedulingDelay time.Duration
	isPeerOverflowing   bool
	peerProbeInterval   time.Duration
	account             scheduler.Account
	// skippedTurnEndsAt bounds the time until which an overload has postponed scheduled probes.
	skippedTurnEndsAt time.Duration
	// isOverloaded means that either node was at the last Poll.
	isOverloaded atomic.Bool
	// activeAt is when either end last needed fast failure detection.
	activeAt time.Duration
	// readAt is the argument of the last Poll, and lastArrivalAt the latest Reception.ArrivedAt.
	readAt, lastArrivalAt time.Duration
	// confirmedAt is the latest confirmedAt of any path, and lastAckAt when one last advanced.
	confirmedAt, lastAckAt time.Duration
	// releasedAt is when the datagrams to a peer that was unresponsive left, if something beside this node held them.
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
	// limitedSize tests LimitedMTU while size misses its probes.
	size, limitedSize sizeDetector
	lastAck           wire.Ack
	// confirmedAt is the send time of the latest acknowledged datagram.
	confirmedAt              time.Duration
	sentBytes, receivedBytes uint64

	nextProbeAt time.Duration
	// lastFastRequestAt is when a probe or packet last asked for wire.AckFast.
	lastFastRequestAt time.Duration
	// fastRequestCount counts such requests since lastFillAt.
	fastRequestCount int
	lastFillAt       time.Duration
	// lastExpeditedAt is the time of the last expedited packet. steadyUntil is a leaky bucket of other packets.
	lastExpeditedAt, steadyUntil time.Duration

	inbound inbound
}

// New returns a link without paths. phase is any random duration.
func New(monitor *Monitor, phase time.Duration) *Link {
	return &Link{monitor: monitor, pool: &monitor.pool, phase: phase}
}

// ForgetPeerFailures treats the last failure of all paths and the next as first ones. Poll must follow.
func (l *Link) ForgetPeerFailures(now time.Duration) {
	l.peerHealth.ForgetFlaps()
	l.peerHealth.LimitHoldDown(now + health.HoldDown)
}

// ProbeUnlessConfirmed probes the path on provider, unless the peer has acknowledged a datagram sent on it after since. Poll must follow.
func (l *Link) ProbeUnlessConfirmed(since time.Duration, provider wire.ProviderID) {
	if probed := l.findPath(provider); probed != nil && probed.isAlive() && probed.confirmedAt < since {
		probed.liveness.needsProbe = true
	}
}

// SetProfile changes how the link is measured. Poll must follow.
func (l *Link) SetProfile(profile Profile) {
	if profile.IsLocal && !l.profile.IsLocal {
		l.pool = &pool{}
	}
	if l.profile = profile; profile.Backbone || l.isPeerAnEdge() {
		l.account.AssumeGrant(scheduler.IdlePoP)
	} else {
		l.account.AssumeGrant(scheduler.IdleEdge)
	}
}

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
	for provider := range l.pathsByProvider {
		l.pathsByProvider[provider].Store(nil)
	}
	for _, current := range paths {
		l.pathsByProvider[current.provider].Store(current)
	}
}

func (l *Link) findPath(provider wire.ProviderID) *path {
	if int(provider) < len(l.pathsByProvider) {
		return l.pathsByProvider[provider].Load()
	}
	return nil
}

// Reset forgets all that depends on the peer's clock and counters, because the peer has started
// anew, and probes every path. Poll must follow.
func (l *Link) Reset(now time.Duration) {
	if l.resetAt != 0 {
		// However short, a restart is no false alarm. A node that was paused or cut off may notice it long after.
		l.peerHealth.RecordFault(min(max(l.confirmedAt, l.resetAt), now-health.MinFlapDuration), health.TimedOut)
	}
	// A restart explains the failure, so only a repeated one is held down.
	l.peerHealth.RecordRecovery(now, now, 0)
	for _, current := range l.paths {
		*current = path{
			provider:      current.provider,
			isDrained:     current.isDrained,
			sentBytes:     current.sentBytes,
			receivedBytes: current.receivedBytes,
			nextProbeAt:   Never,
			size:          sizeDetector{nextProbeAt: l.getIdleSizeProbeTime(now, current)},
			liveness:      liveness{health: current.liveness.health},
		}
		current.liveness.health.RecordFault(now, health.Unmeasured)
		current.liveness.health.CancelFailure()
	}
	l.resetAt, l.line = now, line{}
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
	deadline := min(l.expectAck(now, sent, request), l.recordTraffic(now, sent, request == wire.AckFast))
	// A sequence space that loses every datagram shows no counter gap, so large traffic needs probes of its own.
	if wireBytes > maxSmallSize && l.delivers(sent) {
		sent.requestSizeProbes(now, true)
		deadline = min(deadline, sent.getNextSizeProbeTime())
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
		l.account.SetGrant(int(ack.RateGrant))
		pollAt = min(pollAt, l.handleAck(now, arrival, acked, ack))
		if state := &acked.liveness; state.isPeerPortDown != ack.IsPortDown || state.isPeerPortHeldDown != ack.IsPortHeldDown {
			state.isPeerPortDown, state.isPeerPortHeldDown, pollAt = ack.IsPortDown, ack.IsPortHeldDown, now
		}
	}
	if providers.Len() < 2 {
		return pollAt
	}
	for _, examined := range l.paths {
		ack := &acks[examined.provider]
		if !providers.Contains(examined.provider) || ack.Backlog >= wire.MaxAckDuration {
			continue
		}
		// What was sent until missingUntil was due before a datagram that has arrived on another path.
		var missingUntil time.Duration
		for _, other := range l.paths {
			if other != examined && providers.Contains(other.provider) && other.isAlive() && acks[other.provider].SendTime == other.lastAck.SendTime {
				missingUntil = max(missingUntil, other.confirmedAt+other.delay.getBase().Sub(examined.delay.getBase()))
			}
		}
		if l.detectPathFailure(now, missingUntil-ack.Backlog, examined) {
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
	sentAt, previousState := now-age, l.getState(now, acked)
	l.peerSchedulingDelay, l.isPeerOverflowing = ack.SchedulingDelay, ack.IsOverflowing
	l.peerProbeInterval = ack.ProbeInterval
	// The path lost nothing: the peer was late, or the opposite direction failed.
	if !acked.isAlive() && ack.IsUninterrupted && sentAt+time.Microsecond >= acked.liveness.suspectedAt {
		l.peerHealth.CancelFailure()
		acked.liveness.health.CancelFailure()
	}
	wasInterrupted := l.confirmPath(now, sentAt, acked)
	acked.confirmedAt = sentAt
	previousCopyCount := l.line.repairCopyCount
	isFull := l.recordDelivery(now, acked, &ack, wasInterrupted)
	l.evaluateSizeProbe(now, acked, &ack)
	// A peer that overflows counts no gaps, so its samples would clear a lossy path.
	needsPoll := !wasInterrupted && !isFull && !ack.IsOverflowing && l.addLossSamples(now, acked, ack)
	acked.lastAck = ack
	l.addDelaySample(now, acked, arrival, ack.ReceiveTime-ack.SendTime)
	if needsPoll || l.line.repairCopyCount != previousCopyCount || l.check.isUnresponsive || l.check.overdue.Contains(ack.Provider) || l.getState(now, acked) != previousState {
		return now
	}
	return acked.getNextSizeProbeTime()
}
