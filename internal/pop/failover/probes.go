package failover

import (
	"sync/atomic"
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

const (
	// activeProbeInterval applies to a route that carries traffic. Its probe shares a datagram with
	// a packet, and catches a blackhole that no hop reports.
	activeProbeInterval = time.Second
	retryInterval       = 200 * time.Millisecond
	// maxUnansweredProbes in a row take a working target down.
	maxUnansweredProbes = 4
	initialRoundTrip    = 400 * time.Millisecond
	replyMargin         = 100 * time.Millisecond
	// When overload fails every route at once, their probes must not sustain it.
	maxProbeRate, maxProbeBurst = 150, 600
	// Poll visits every pending target under the mutex that all workers need. Its least interval per
	// target is about ten times the cost of that.
	pollIntervalPerTarget = 2 * time.Microsecond

	// A target is probed for probeRetention after traffic last needed it.
	probeRetention      = 5 * time.Second
	targetRetention     = time.Minute
	cleanupInterval     = 10 * time.Second
	timestampResolution = 10 * time.Millisecond
)

// ProbeRequest is a probe to send along Segments or, if that is empty, on any route to Egress.
type ProbeRequest struct {
	Probe    wire.Probe
	Segments wire.SegmentList
	Egress   wire.PoPID
}

// target is a *RouteTarget or a *siteTarget. They are probed alike, and each has its own rules of
// failure and recovery. The caller holds the Tracker's mutex.
type target interface {
	getProber() *prober
	// poll runs the target's own timers, and reports whether a probe that is due should be sent.
	poll(t *Tracker, now time.Duration) bool
	handleReply(t *Tracker, now, sentAt time.Duration, reachability wire.Reachability)
	handleTimeout(t *Tracker, now time.Duration)
	removeFromIndex(t *Tracker)
}

// prober is the state that all targets have.
type prober struct {
	// Forwarding reads and writes these without the Tracker's mutex.
	state       atomic.Uint32
	silentUntil atomic.Int64
	neededAt    atomic.Int64
	nextProbeAt atomic.Int64
	// loweredAt is when the state last fell. Replies to earlier probes say nothing.
	loweredAt atomic.Int64

	// request lacks the fields that differ between probes.
	request         ProbeRequest
	unansweredCount int
	roundTrip       time.Duration
}

func (p *prober) getProber() *prober { return p }

// State returns the target's current state.
func (p *prober) State() State { return State(p.state.Load()) }

// IsSilent reports whether a link of the target has stopped acknowledging.
func (p *prober) IsSilent(now time.Duration) bool { return getAge(&p.silentUntil, now) < 0 }

// buildRequest returns the next probe and schedules the one after it.
func (p *prober) buildRequest(now time.Duration) ProbeRequest {
	p.unansweredCount++
	interval := retryInterval
	if p.State() >= Recovering && (p.unansweredCount == 1 || p.unansweredCount == maxUnansweredProbes) {
		interval = p.roundTrip + replyMargin
	}
	p.nextProbeAt.Store(int64(now + interval))
	request := p.request
	request.Probe.SendTime, request.Probe.Retry = wire.NewTimestamp(now), p.unansweredCount > 1
	return request
}

// refreshTime advances a timestamp at a coarse resolution, so that workers rarely share a write.
func refreshTime(timestamp *atomic.Int64, now time.Duration) {
	if getAge(timestamp, now) > timestampResolution {
		timestamp.Store(int64(now))
	}
}

func getAge(timestamp *atomic.Int64, now time.Duration) time.Duration {
	return now - time.Duration(timestamp.Load())
}

func (t *Tracker) addTarget(now time.Duration, added target, request ProbeRequest) {
	t.lastID++
	request.Probe.ID = t.lastID
	p := added.getProber()
	p.request, p.roundTrip = request, initialRoundTrip
	p.state.Store(uint32(Working))
	p.neededAt.Store(int64(now))
	p.nextProbeAt.Store(int64(now - time.Duration(t.lastID%16)*sparseProbeDelay/16)) // spreads the first probes
	t.targets[t.lastID] = added
}

func (t *Tracker) removeTarget(removed target) {
	delete(t.targets, removed.getProber().request.Probe.ID)
	delete(t.pending, removed)
	removed.removeFromIndex(t)
}

// lowerState makes lowered no better than state, and probes it at once if its state changes.
func (t *Tracker) lowerState(now time.Duration, lowered target, state State) (hasChanged bool) {
	p := lowered.getProber()
	if p.State() <= state {
		return false
	}
	p.loweredAt.Store(int64(now))
	p.state.Store(uint32(state))
	p.nextProbeAt.Store(int64(now))
	t.addPending(lowered)
	return true
}

func (t *Tracker) addPending(added target) {
	t.pending[added] = struct{}{}
	t.nextPollAt.Store(min(t.nextPollAt.Load(), added.getProber().nextProbeAt.Load()))
}

// removeIfSettled ends the polls of a target that works and awaits no reply.
func (t *Tracker) removeIfSettled(polled target) {
	if p := polled.getProber(); p.State() == Working && p.unansweredCount == 0 {
		delete(t.pending, polled)
	}
}

// HandleProbeReply processes a reply from sender.
func (t *Tracker) HandleProbeReply(now time.Duration, sender wire.PoPID, reply wire.ProbeReply) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	probed, roundTrip := t.targets[reply.ID], wire.NewTimestamp(now).Sub(reply.SendTime)
	if probed == nil || roundTrip < 0 {
		return
	}
	p, sentAt := probed.getProber(), now-roundTrip
	if p.request.Egress != sender || int64(sentAt) < p.loweredAt.Load() {
		return
	}
	p.unansweredCount, p.roundTrip = 0, min(roundTrip, activeProbeInterval)
	if reply.Reachability == wire.Reachable {
		p.nextProbeAt.Store(int64(sentAt + activeProbeInterval))
	}
	probed.handleReply(t, now, sentAt, reply.Reachability)
	t.removeIfSettled(probed)
}

// NextPollTime returns when Poll has work to do.
func (t *Tracker) NextPollTime() time.Duration {
	return time.Duration(max(t.nextPollAt.Load(), t.earliestPollAt.Load()))
}

// Poll runs the timers and appends the probes to send.
func (t *Tracker) Poll(now time.Duration, requests []ProbeRequest) []ProbeRequest {
	if now < t.NextPollTime() {
		return requests
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.earliestPollAt.Store(int64(now + time.Duration(len(t.pending))*pollIntervalPerTarget))
	t.removeUnusedTargets(now)
	nextPollAt := now + retryInterval
	for polled := range t.pending {
		p, shouldProbe := polled.getProber(), polled.poll(t, now)
		t.removeIfSettled(polled)
		if !shouldProbe {
			continue
		}
		if getAge(&p.nextProbeAt, now) >= 0 {
			if !t.probeBudget.AllowN(time.Time{}.Add(now), 1) {
				continue
			}
			if p.unansweredCount >= maxUnansweredProbes && p.State() >= Recovering {
				polled.handleTimeout(t, now)
			}
			requests = append(requests, p.buildRequest(now))
		}
		nextPollAt = min(nextPollAt, time.Duration(p.nextProbeAt.Load()))
	}
	t.nextPollAt.Store(int64(nextPollAt))
	return requests
}

func (p *prober) isNeeded(now time.Duration) bool { return getAge(&p.neededAt, now) <= probeRetention }

func (t *Tracker) removeUnusedTargets(now time.Duration) {
	if now < t.cleanupAt {
		return
	}
	t.cleanupAt = now + cleanupInterval
	for _, candidate := range t.targets {
		if getAge(&candidate.getProber().neededAt, now) > targetRetention {
			t.removeTarget(candidate)
		}
	}
}
