package failover

import (
	"slices"
	"sync/atomic"
	"time"

	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/link"
	"vasterline.dev/vasterline/internal/wire"
)

const (
	// A route with packets over sparseSpacing apart is probed less, or replies would rival its traffic.
	sparseSpacing    = 250 * time.Millisecond
	sparseProbeDelay = 4 * time.Second
	// holdDown is shorter than a path's, because it starts a probe interval and a round trip later.
	holdDown = link.HoldDown / 2
	// busyDuration is the spacing of expedited packets below which a route soon gets its own notice of a failure.
	busyDuration = 100 * time.Millisecond
)

type hop struct{ from, to wire.PoPID }

// RouteTarget is a sequence of PoPs, whatever the providers. After a failure it must answer probes
// for a hold-down, which grows with each flap.
type RouteTarget struct {
	// Forwarding reads and writes these without the Tracker's mutex.
	lastUsedAt, expeditedAt atomic.Int64
	prober

	pops wire.SegmentList
	// epoch is the last one that needed the route.
	epoch     wire.Epoch
	failedHop hop
	damper    health.Health
}

func (r *RouteTarget) containsPoP(pop wire.PoPID) bool {
	return slices.Contains(r.pops[:], wire.NewSegment(pop, wire.AnyProvider))
}

func (r *RouteTarget) containsHop(h hop) bool {
	index := slices.Index(r.pops[:], wire.NewSegment(h.to, wire.AnyProvider))
	return index > 0 && r.pops[index-1].PoP() == h.from
}

// poll leaves the probe budget to routes that may work. The probes of a failed link show its return.
func (r *RouteTarget) poll(t *Tracker, now time.Duration) bool {
	t.releaseRoute(now, r)
	return r.isNeeded(now) && (getAge(&r.nextProbeAt, now) >= activeProbeInterval || !t.hasFailedLink(r))
}

func (r *RouteTarget) handleReply(t *Tracker, now, sentAt time.Duration, _ wire.Reachability) {
	if r.State() < Recovering {
		r.damper.RecordRecovery(now, sentAt, holdDown)
		t.setRouteState(r, Recovering)
	}
	t.releaseRoute(now, r)
	t.refuteSuspicions(now, sentAt, r.pops)
}

func (r *RouteTarget) handleTimeout(t *Tracker, now time.Duration) {
	t.failRoute(now, r, hop{})
	if t.hasFailedLink(r) { // That link has its own hold-down, which started seconds ago.
		r.damper.ForgetFlaps()
	}
}

func (r *RouteTarget) removeFromIndex(t *Tracker) { delete(t.routes, r.pops) }

func (t *Tracker) getRouteTarget(now time.Duration, epoch wire.Epoch, pops wire.SegmentList) *RouteTarget {
	if known := t.routes[pops]; known != nil {
		if known.State() == Working || known.epoch == epoch || known.isNeeded(now) {
			return known
		}
		// Its probes stopped when an epoch dropped it, so the epoch that brings it back knows better.
		t.removeTarget(known)
	}
	added := &RouteTarget{pops: pops}
	t.addTarget(now, added, ProbeRequest{Segments: pops, Egress: pops.Egress()})
	t.routes[pops] = added
	t.refreshSilence(added)
	if t.needsConfirmation(now, pops) {
		t.lowerRoute(now, added, Unconfirmed)
	}
	return added
}

func (t *Tracker) setRouteState(r *RouteTarget, state State) {
	r.state.Store(uint32(state))
	t.version.Add(1)
}

func (t *Tracker) lowerRoute(now time.Duration, r *RouteTarget, state State) {
	if t.lowerState(now, r, state) {
		t.version.Add(1)
	}
}

// failRoute takes the zero failedHop if no notice names one. Failures at different hops are not flaps.
func (t *Tracker) failRoute(now time.Duration, r *RouteTarget, failedHop hop) {
	if r.failedHop != failedHop {
		r.failedHop = failedHop
		r.damper.ForgetFlaps()
	}
	r.damper.RecordFault(now, health.TimedOut)
	t.lowerRoute(now, r, Failed)
}

// releaseRoute ends a hold-down that has run out.
func (t *Tracker) releaseRoute(now time.Duration, r *RouteTarget) {
	if r.State() == Recovering && now >= r.damper.ReleaseTime() {
		t.setRouteState(r, Working)
	}
}

func (t *Tracker) hasFailedLink(r *RouteTarget) bool {
	return t.evaluateHops(r.pops).state <= Unconfirmed
}

// HandleHopDown processes a notice that no path leads from one PoP to the next.
func (t *Tracker) HandleHopDown(now time.Duration, from, to wire.PoPID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	wasWorking := false
	for _, r := range t.routes {
		if r.containsHop(hop{from, to}) {
			wasWorking = wasWorking || r.State() == Working
			t.failRoute(now, r, hop{from, to})
		}
	}
	if wasWorking {
		t.suspectPoP(now, to)
	}
}

// RecordUse notes a packet on r, and returns the probe to send with it if one is due.
func (t *Tracker) RecordUse(now time.Duration, r *RouteTarget, service wire.Service) (wire.Probe, bool) {
	var delay time.Duration
	if getAge(&r.lastUsedAt, now) > sparseSpacing {
		delay = sparseProbeDelay
	}
	refreshTime(&r.lastUsedAt, now)
	if service == wire.ServiceExpedited {
		refreshTime(&r.expeditedAt, now)
	}
	if getAge(&r.nextProbeAt, now) < delay {
		return wire.Probe{}, false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, isPending := t.pending[r]; isPending {
		return wire.Probe{}, false
	}
	probe := r.buildRequest(now).Probe
	t.addPending(r)
	return probe, true
}
