package failover

import (
	"slices"
	"sync/atomic"
	"time"

	"vasterline.dev/vasterline/internal/link"
	"vasterline.dev/vasterline/internal/wire"
)

const (
	// activeProbeInterval applies to a route that carries traffic. Its probe shares a datagram with
	// a packet, and catches a blackhole that no hop reports.
	activeProbeInterval = time.Second
	// A route with packets over sparseSpacing apart is probed less, or replies would rival its traffic.
	sparseSpacing    = 250 * time.Millisecond
	sparseProbeDelay = 4 * time.Second
	retryInterval    = 200 * time.Millisecond
	// maxUnansweredProbes in a row take a working route down.
	maxUnansweredProbes = 4
	initialRoundTrip    = 400 * time.Millisecond
	replyMargin         = 100 * time.Millisecond
	// holdDown is shorter than a path's, because it starts a probe interval and a round trip later.
	holdDown = link.HoldDown / 2

	// busyDuration is the spacing of expedited packets below which a route soon gets its own notice of a failure.
	busyDuration = 100 * time.Millisecond
	// A target is probed for probeRetention after traffic last needed it.
	probeRetention  = 5 * time.Second
	targetRetention = time.Minute
)

// State grades a route, or an egress PoP's link to a site. Greater is better.
type State uint32

// States.
const (
	Failed State = iota
	// Unconfirmed has not failed, but there is reason to doubt it and no probe has been answered since.
	Unconfirmed
	Impaired
	// Recovering answers probes and is in hold-down.
	Recovering
	Working
)

// Target is a sequence of PoPs, whatever the providers, or one site behind one egress PoP.
type Target struct {
	// Forwarding reads and writes these without the Tracker's mutex.
	state       atomic.Uint32
	lastUsedAt  atomic.Int64
	expeditedAt atomic.Int64
	neededAt    atomic.Int64
	nextProbeAt atomic.Int64
	// loweredAt is when the state last fell. Replies to earlier probes say nothing.
	loweredAt atomic.Int64

	id uint32
	// pops is empty for a site, and siteKey.site is 0 for a route.
	pops wire.SegmentList
	siteKey
	// epoch is the last one that needed the route.
	epoch           wire.Epoch
	unansweredCount int
	roundTrip       time.Duration
	failedHop       [2]wire.PoPID
	damper          link.Damper
}

type siteKey struct {
	site   wire.SiteID
	egress wire.PoPID
}

// State returns the target's current state.
func (t *Target) State() State { return State(t.state.Load()) }

// refreshTime advances a timestamp at a coarse resolution, so that workers rarely share a write.
func refreshTime(timestamp *atomic.Int64, now time.Duration) {
	if getAge(timestamp, now) > busyDuration/10 {
		timestamp.Store(int64(now))
	}
}

func getAge(timestamp *atomic.Int64, now time.Duration) time.Duration {
	return now - time.Duration(timestamp.Load())
}

// setFailedHop records where a route fails, or the zero value if no notice says so. Failures at
// different hops are not flaps.
func (t *Target) setFailedHop(hop [2]wire.PoPID) {
	if t.failedHop != hop {
		t.failedHop = hop
		t.damper.ForgetFlaps()
	}
}

func (t *Target) containsPoP(pop wire.PoPID) bool {
	return slices.Contains(t.pops[:], wire.NewSegment(pop, wire.AnyProvider))
}

func (t *Target) containsHop(from, to wire.PoPID) bool {
	index := slices.Index(t.pops[:], wire.NewSegment(to, wire.AnyProvider))
	return index > 0 && t.pops[index-1].PoP() == from
}

// buildProbe returns the next probe and schedules the one after it.
func (t *Target) buildProbe(now time.Duration) wire.Probe {
	t.unansweredCount++
	interval := retryInterval
	if t.State() >= Recovering && (t.unansweredCount == 1 || t.unansweredCount == maxUnansweredProbes) {
		interval = t.roundTrip + replyMargin
	}
	t.nextProbeAt.Store(int64(now + interval))
	return wire.Probe{ID: t.id, SendTime: wire.NewTimestamp(now), Site: t.site, Retry: t.unansweredCount > 1}
}
