// Package failover chooses among an epoch's routes and a site's PoPs without the controller. Its
// evidence is notices from other PoPs, replies to probes, and each PoP's set of reachable PoPs.
//
// It performs no I/O, and takes the node's clock as an argument.
package failover

import (
	"bytes"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"vasterline.dev/vasterline/internal/wire"
)

const (
	// When overload fails every route at once, their probes must not sustain it.
	maxProbeRate, maxProbeBurst = 150, 600
	cleanupInterval             = 10 * time.Second
	// Poll visits every pending target under the mutex that all workers need. Its least interval per
	// target is about ten times the cost of that.
	pollIntervalPerTarget = 2 * time.Microsecond
)

// Tracker is one ingress PoP's knowledge of what works. It is safe for concurrent use.
type Tracker struct {
	self wire.PoPID
	// version changes whenever Select may give another result.
	version                    atomic.Uint64
	nextPollAt, earliestPollAt atomic.Int64
	// sites holds only the sites that have been in doubt. Each shard is copied on write.
	sites [256]siteShard

	mutex   sync.Mutex
	routes  map[wire.SegmentList]*Target
	targets map[uint32]*Target
	lastID  uint32
	// pending holds the targets that are not Working or await a reply.
	pending    map[*Target]struct{}
	suspicions map[wire.PoPID]suspicion
	// confirmUntil holds, for an undrained PoP, until when new routes with it start as Unconfirmed.
	confirmUntil map[wire.PoPID]time.Duration
	neighbors    map[wire.PoPID]Neighbor
	reachable    map[wire.PoPID]wire.PoPSet
	probeBudget  *rate.Limiter
	cleanupAt    time.Duration
}

// Neighbor describes the direct link from the ingress to another PoP.
type Neighbor struct {
	State     State
	RoundTrip time.Duration
}

// ProbeRequest is a probe to send along Segments or, if that is empty, on any route to Egress.
type ProbeRequest struct {
	Probe    wire.Probe
	Segments wire.SegmentList
	Egress   wire.PoPID
}

// NewTracker returns the tracker of the ingress PoP self.
func NewTracker(self wire.PoPID) *Tracker {
	return &Tracker{
		probeBudget:  rate.NewLimiter(maxProbeRate, maxProbeBurst),
		self:         self,
		routes:       map[wire.SegmentList]*Target{},
		targets:      map[uint32]*Target{},
		pending:      map[*Target]struct{}{},
		suspicions:   map[wire.PoPID]suspicion{},
		confirmUntil: map[wire.PoPID]time.Duration{},
		neighbors:    map[wire.PoPID]Neighbor{},
		reachable:    map[wire.PoPID]wire.PoPSet{},
	}
}

func (t *Tracker) addTarget(now time.Duration, target *Target) *Target {
	t.lastID++
	target.id, target.roundTrip = t.lastID, initialRoundTrip
	target.state.Store(uint32(Working))
	target.neededAt.Store(int64(now))
	target.nextProbeAt.Store(int64(now - time.Duration(target.id%16)*sparseProbeDelay/16)) // spreads the first probes
	t.targets[target.id] = target
	return target
}

func (t *Tracker) setState(target *Target, state State) {
	if State(target.state.Swap(uint32(state))) != state && target.site == 0 {
		t.version.Add(1)
	}
}

// lowerState makes target no better than state, and probes it at once if its state changes.
func (t *Tracker) lowerState(now time.Duration, target *Target, state State) {
	if target.State() <= state {
		return
	}
	target.loweredAt.Store(int64(now))
	// The egress damps its link to a site: from here, one lossy period looks like many flaps.
	if state != Unconfirmed && target.site == 0 {
		target.damper.RecordFailure(now)
	}
	t.setState(target, state)
	target.nextProbeAt.Store(int64(now))
	t.addPending(target)
}

func (t *Tracker) addPending(target *Target) {
	t.pending[target] = struct{}{}
	t.nextPollAt.Store(min(t.nextPollAt.Load(), target.nextProbeAt.Load()))
}

// SetNeighbor records the state of the direct link to pop.
func (t *Tracker) SetNeighbor(now time.Duration, pop wire.PoPID, neighbor Neighbor) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.neighbors[pop]
	t.neighbors[pop] = neighbor
	if previous.State == neighbor.State {
		return
	}
	t.version.Add(1)
	if neighbor.State == Failed {
		delete(t.reachable, pop)
		t.suspectPoP(now, pop)
	}
}

// SetReachable records the PoPs to which pop has a working path. It does not retain reachable.
func (t *Tracker) SetReachable(pop wire.PoPID, reachable wire.PoPSet) (hasChanged bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if known, ok := t.reachable[pop]; !ok || !bytes.Equal(known, reachable) {
		t.reachable[pop] = bytes.Clone(reachable)
		t.version.Add(1)
		return true
	}
	return false
}

// IsClosedGroup reports whether every PoP of group is known to reach only group and the ingress.
func (t *Tracker) IsClosedGroup(group wire.PoPSet) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for member := range t.neighbors {
		if !group.Contains(member) {
			continue
		}
		reachable, isKnown := t.reachable[member]
		for other := range t.neighbors {
			if !isKnown || reachable.Contains(other) && !group.Contains(other) {
				return false
			}
		}
	}
	return true
}

// HandleHopDown processes a notice that no path leads from one PoP to the next.
func (t *Tracker) HandleHopDown(now time.Duration, from, to wire.PoPID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	wasWorking := false
	for _, target := range t.routes {
		if target.containsHop(from, to) {
			wasWorking = wasWorking || target.State() == Working
			target.setFailedHop([2]wire.PoPID{from, to})
			t.lowerState(now, target, Failed)
		}
	}
	if wasWorking {
		t.suspectPoP(now, to)
	}
}

// HandleUndrain makes each route with pop pass its own probe before it is used. pop may have just
// restarted, and each of its neighbors replaces the lost session at a different time.
// Of the calls for the revision and for the epoch of one undrain, only the first counts.
func (t *Tracker) HandleUndrain(now time.Duration, pop wire.PoPID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if pop != t.self && now >= t.confirmUntil[pop] {
		t.confirmUntil[pop] = now + suspicionDuration
		t.unconfirmRoutes(now, pop)
	}
}

// HandleSiteNotice processes a notice about the link from egress to a site.
func (t *Tracker) HandleSiteNotice(now time.Duration, egress wire.PoPID, notice wire.SiteNotice) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lowerState(now, t.getSiteTarget(now, siteKey{notice.Site, egress}), convertReachability(notice.Reachability))
}

func convertReachability(reachability wire.Reachability) State {
	switch reachability {
	case wire.Reachable:
		return Working
	case wire.Recovering:
		return Recovering
	case wire.Impaired:
		return Impaired
	}
	return Failed
}

func (t *Tracker) getSiteTarget(now time.Duration, key siteKey) *Target {
	shard := t.getSiteShard(key)
	if shard.getTargets()[key] == nil {
		targets := map[siteKey]*Target{key: t.addTarget(now, &Target{siteKey: key})}
		maps.Copy(targets, shard.getTargets())
		shard.Store(&targets)
	}
	return shard.getTargets()[key]
}

type siteShard struct {
	atomic.Pointer[map[siteKey]*Target]
}

func (s *siteShard) getTargets() map[siteKey]*Target {
	if targets := s.Load(); targets != nil {
		return *targets
	}
	return nil
}

func (t *Tracker) getSiteShard(key siteKey) *siteShard { return &t.sites[int(key.site)%len(t.sites)] }

// GetSiteState returns the state of the link from egress to site. A link without a notice is Working,
// unless doubtedAt is the time of a recent move or restart: then a later probe must confirm it.
func (t *Tracker) GetSiteState(now time.Duration, egress wire.PoPID, site wire.SiteID, doubtedAt time.Duration) State {
	key := siteKey{site, egress}
	target := t.getSiteShard(key).getTargets()[key]
	if doubtedAt != 0 && (target == nil || target.loweredAt.Load() < int64(doubtedAt)) {
		t.mutex.Lock()
		target = t.getSiteTarget(now, key)
		t.lowerState(now, target, Unconfirmed)
		t.mutex.Unlock()
	}
	if target == nil {
		return Working
	}
	state := target.State()
	if state != Working {
		refreshTime(&target.neededAt, now)
	}
	return state
}

// RecordUse notes a packet on target, and returns the probe to send with it if one is due.
func (t *Tracker) RecordUse(now time.Duration, target *Target, service wire.Service) (wire.Probe, bool) {
	var delay time.Duration
	if getAge(&target.lastUsedAt, now) > sparseSpacing {
		delay = sparseProbeDelay
	}
	refreshTime(&target.lastUsedAt, now)
	if service == wire.ServiceExpedited {
		refreshTime(&target.expeditedAt, now)
	}
	if getAge(&target.nextProbeAt, now) < delay {
		return wire.Probe{}, false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, isPending := t.pending[target]; isPending {
		return wire.Probe{}, false
	}
	probe := target.buildProbe(now)
	t.addPending(target)
	return probe, true
}

// HandleProbeReply processes a reply from sender.
func (t *Tracker) HandleProbeReply(now time.Duration, sender wire.PoPID, reply wire.ProbeReply) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target, roundTrip := t.targets[reply.ID], wire.NewTimestamp(now).Sub(reply.SendTime)
	if target == nil || target.egress != sender || roundTrip < 0 {
		return
	}
	sentAt := now - roundTrip
	if int64(sentAt) < target.loweredAt.Load() {
		return
	}
	target.unansweredCount, target.roundTrip = 0, min(roundTrip, activeProbeInterval)
	if state := convertReachability(reply.Reachability); state != Working {
		if target.State() != Unconfirmed || state == Recovering {
			t.lowerState(now, target, state)
			t.setState(target, state)
		}
		return
	}
	target.nextProbeAt.Store(int64(sentAt + activeProbeInterval))
	if target.site != 0 {
		t.setState(target, Working)
	} else if target.State() < Recovering {
		target.damper.RecordRecovery(now, sentAt, holdDown)
		t.setState(target, Recovering)
	}
	t.releaseTarget(now, target)
	t.refuteSuspicions(now, sentAt, target.pops)
}

// releaseTarget ends a hold-down that has run out.
func (t *Tracker) releaseTarget(now time.Duration, target *Target) {
	if target.State() == Recovering && target.site == 0 && now >= target.damper.ReleaseTime() {
		t.setState(target, Working)
	}
	if target.State() == Working && target.unansweredCount == 0 {
		delete(t.pending, target)
	}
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
	for target := range t.pending {
		t.releaseTarget(now, target)
		if getAge(&target.neededAt, now) > probeRetention || t.shouldDeferProbe(now, target) {
			continue
		}
		if getAge(&target.nextProbeAt, now) >= 0 {
			if !t.probeBudget.AllowN(time.Time{}.Add(now), 1) {
				continue
			}
			if target.unansweredCount >= maxUnansweredProbes && target.State() >= Recovering {
				target.setFailedHop([2]wire.PoPID{})
				t.lowerState(now, target, Failed)
				if t.hasFailedLink(target) { // That link has its own hold-down, which started seconds ago.
					target.damper.ForgetFlaps()
				}
			}
			requests = append(requests, ProbeRequest{target.buildProbe(now), target.pops, target.egress})
		}
		nextPollAt = min(nextPollAt, time.Duration(target.nextProbeAt.Load()))
	}
	t.nextPollAt.Store(int64(nextPollAt))
	return requests
}

// shouldDeferProbe leaves the budget to routes that may work. The probes of a failed link show its return.
func (t *Tracker) shouldDeferProbe(now time.Duration, target *Target) bool {
	return getAge(&target.nextProbeAt, now) < activeProbeInterval && t.hasFailedLink(target)
}

func (t *Tracker) hasFailedLink(target *Target) bool {
	return target.site == 0 && t.evaluateHops(target.pops).state <= Unconfirmed
}

func (t *Tracker) removeUnusedTargets(now time.Duration) {
	if now < t.cleanupAt {
		return
	}
	t.cleanupAt = now + cleanupInterval
	for _, target := range t.targets {
		if getAge(&target.neededAt, now) > targetRetention {
			t.removeTarget(target)
		}
	}
}

func (t *Tracker) removeTarget(target *Target) {
	delete(t.targets, target.id)
	delete(t.pending, target)
	delete(t.routes, target.pops)
	if shard := t.getSiteShard(target.siteKey); shard.getTargets()[target.siteKey] == target {
		targets := maps.Clone(shard.getTargets())
		delete(targets, target.siteKey)
		shard.Store(&targets)
	}
}
