package capacity

import (
	"math"
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/route"
	"vasterline.dev/vasterline/internal/wire"
)

const (
	// A link is in doubt after doubtTimeout without a conclusive measurement, which is two tests.
	doubtTimeout = 21 * testPeriod / 8
	// minDoubtUtilization is the least limit of a link in doubt. A full link that does not overflow
	// still has route.TargetUtilization of its capacity, and this is under 85% of that.
	minDoubtUtilization = 0.675
	// conclusiveMargin is how far under the policer's utilization a lower bound must place the load.
	conclusiveMargin = 0.015
	// Jitter of 10 to 20 ms lowers a bound by about maxJitterFactor.
	maxJitterFactor = 1.12
	// busyUtilization is the load from which a port tests its small paths too, and sends rate grants.
	busyUtilization = 0.4
)

// resource is a path or one direction of a port, at the PoP that limits its load.
//
// A load test is conclusive if it gives a lower bound of the capacity under which the load is within
// the limit. Otherwise the next test has a higher level, and then that bound limits bulk.
type resource struct {
	part
	// These are the sums of all parts. load excludes padding.
	load, padding loadMeter
	estimate      estimate
	suspectedCut  suspectedCut
	// bounds holds the highest lower bound of each recent testPeriod.
	bounds       [3]measurement
	conclusiveAt time.Duration
	// Until limitedUntil, the load may be low only because of doubt or an overflow.
	limitedUntil time.Duration
	// isTestLimited is set if other links may be what keeps a test from delivering more.
	isTestLimited bool
	// riseLimits holds the highest limits of this update and the next, as fractions of the capacity, or 0 for none.
	riseLimits [2]float64
	// Until backoffUntil, each part, and each sender to an inbound port, is held to its share.
	backoffUntil time.Duration
}

// getCapacity returns the rate from which all limits, rate grants and load tests are derived.
func (r *resource) getCapacity() float64 {
	return min(r.estimate.getCapacity(), r.estimate.declaredBps*(1-r.withheldFraction))
}

func (r *resource) addRates(now time.Duration, loadBps, paddingBps float64) {
	r.load.addRate(loadBps)
	r.padding.addRate(paddingBps)
	if now < r.backoffUntil && !r.isTestLimited {
		r.suspectedCut.extendIfBinding(now, r.load.getMean())
	}
	if !r.hasForeignLoad() { // One part may not see an overflow.
		r.suspectedCut.recordLoad(now, r.load.getMean())
	}
	if (r.isInDoubt(now) || r.hasFailedTest(now)) && r.isNearlyFull(r.load.getMean()) {
		r.limitedUntil = now + suspicionDuration
	}
	if r.load.getRate() < minCapacityBps && !r.estimate.isReduced() && now >= r.limitedUntil {
		r.conclusiveAt = now
	}
}

// updateBackoff starts a backoff when the limit is exceeded, and extends it while isBinding is set.
func (r *resource) updateBackoff(now time.Duration, isBinding bool) {
	const backoffDuration = 2 * time.Second
	const sharedAdvance = 0.05 // The loads of the other parts are late.
	r.updateRiseLimit(now)
	if r.isDivided(now) || r.load.getSustained() > r.getLimit(now)*(1-sharedAdvance*r.getForeignWeight()) || now < r.backoffUntil && isBinding {
		r.backoffUntil = now + backoffDuration
	}
}

func (r *resource) recordQueue(queue measurement, isUrgent bool) {
	if isUrgent && r.isShared {
		r.recordSharedOverflow(queue.measuredAt)
		return
	}
	if r.leader != nil || r.hasSurged() || !r.isSteady() {
		return
	}
	if !r.estimate.isReduced() {
		queue.rateBps *= 1 + sharedQueueBias*r.getForeignWeight()
	}
	if boundBps := r.getRecentBound(queue.measuredAt); r.hasForeignLoad() { // Its bounds are more precise than its queues.
		isUnsupported := queue.rateBps < boundBps || !r.estimate.isReduced() && !r.isInDoubt(queue.measuredAt+testPeriod)
		if queue.rateBps > r.getCapacity()*policerUtilization && isUnsupported {
			return
		}
		queue.rateBps = min(queue.rateBps, max(r.getCapacity(), boundBps*maxJitterFactor))
	}
	if isUrgent || queue.rateBps > r.load.getSustained()*(1+tolerance) { // A link that is slower than its load overflows.
		r.estimate.recordQueue(queue, isUrgent)
	}
	if !isUrgent {
		r.confirmCapacity(queue)
	}
}

// confirmCapacity ends the doubt if queue has the assumed capacity.
func (r *resource) confirmCapacity(queue measurement) {
	// A bound is about a datagram short of the capacity, so a full link may need a queue too.
	if capacityBps := r.getCapacity(); !r.hasForeignLoad() && queue.rateBps > capacityBps*(1-tolerance/2) && r.getRecentBound(queue.measuredAt) > capacityBps*healthyFactor {
		r.conclusiveAt = max(r.conclusiveAt, queue.measuredAt)
	}
	if r.hasForeignLoad() { // The fit can be two datagrams too high.
		queue.rateBps = min(queue.rateBps, r.getRecentBound(queue.measuredAt)*maxJitterFactor) - computeRate(2*wire.UnderlayMTU, testDuration)
	}
	// Under jitter, only queues can confirm an estimate. Its slack covers their error.
	if r.estimate.isReduced() && math.Abs(queue.rateBps/r.estimate.measuredBps-1) < maxSpread {
		r.conclusiveAt = max(r.conclusiveAt, queue.measuredAt)
		r.suspectedCut.recordBound(queue, r.estimate.declaredBps)
	}
}

// recordArrivalBound takes a bound from the arrivals of one part. It is invalid if those include foreignTraffic.
func (r *resource) recordArrivalBound(bound measurement) {
	if r.leader == nil && !r.hasForeignLoad() {
		r.recordBound(bound)
	}
}

func (r *resource) recordBound(bound measurement) {
	if bound.rateBps == 0 {
		return
	}
	if r.leader == nil {
		r.estimate.recordBound(bound)
	}
	r.suspectedCut.recordBound(bound, r.estimate.declaredBps)
	period := uint(bound.measuredAt / testPeriod)
	if stored := &r.bounds[period%uint(len(r.bounds))]; bound.rateBps > stored.rateBps || bound.measuredAt-stored.measuredAt > testPeriod {
		*stored = bound
	}
	loadBps := r.getTestedLoad(bound.measuredAt, r.load.getMean())
	if bound.measuredAt < r.limitedUntil || r.isShared && r.estimate.isReduced() {
		loadBps = max(loadBps, r.getPlannedLoad())
	}
	if r.hasForeignLoad() { // The sum of the loads is noisy, and the bound lacks the datagram that was in transmission.
		loadBps = min(loadBps, r.getPlannedLoad()) - min(computeRate(wire.UnderlayMTU, testDuration)/2, loadBps*tolerance/2)
	}
	if loadBps < bound.rateBps*(r.getMaxUtilization()-conclusiveMargin) {
		r.conclusiveAt = max(r.conclusiveAt, bound.measuredAt)
	}
}

func (r *resource) getRecentBound(now time.Duration) (rateBps float64) {
	for _, bound := range r.bounds {
		if now-bound.measuredAt < doubtTimeout {
			rateBps = max(rateBps, bound.rateBps)
		}
	}
	return rateBps
}

// hasFailedTest reports whether the test after the last conclusive one delivered far too little. Loss may then
// drive the load away before the link is in doubt. On a shared link, that result may still be incomplete.
func (r *resource) hasFailedTest(now time.Duration) bool {
	if r.hasForeignLoad() || now+testPeriod-r.conclusiveAt <= doubtTimeout {
		return false
	}
	return !slices.ContainsFunc(r.bounds[:], func(bound measurement) bool {
		return bound.measuredAt > r.conclusiveAt && bound.rateBps > r.getCapacity()*fullUtilization
	})
}

func (r *resource) isInDoubt(now time.Duration) bool {
	if r.hasForeignLoad() {
		now -= sharedResultDelay
	}
	return now-r.conclusiveAt > doubtTimeout
}

// getTestedLoad returns loadBps, or the planned load if doubt may be what limits the link. A test of
// the limited load would end the doubt, and the excess would return. The load of several parts also
// rises faster than their tests follow.
func (r *resource) getTestedLoad(now time.Duration, loadBps float64) float64 {
	if (r.isInDoubt(now) || r.estimate.getSmallCutSlack(now) > 0 || r.hasForeignLoad()) && r.isNearlyFull(loadBps) {
		return max(loadBps, r.getPlannedLoad())
	}
	return loadBps
}

func (r *resource) isNearlyFull(loadBps float64) bool {
	const limitedFraction = 0.9
	return loadBps+r.padding.getMean() >= r.getCapacity()*minDoubtUtilization*limitedFraction
}

// getPlannedLoad returns the load of a full link.
func (r *resource) getPlannedLoad() float64 {
	return r.getCapacity() * (route.TargetUtilization - max(r.getSlack(), sharedSlack*r.getForeignWeight()))
}

func (r *resource) isBusy(now time.Duration) bool {
	return r.load.getPeak() > min(r.getCapacity(), r.suspectedCut.getMaxCapacity(now))*busyUtilization
}
