package capacity

import (
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/route"
)

const (
	// A link is in doubt after doubtTimeout without a conclusive measurement, which is two tests.
	doubtTimeout = 21 * testPeriod / 8
	// minDoubtUtilization is the least limit of a link in doubt. A full link that does not overflow
	// still has route.TargetUtilization of its capacity, and this is under 85% of that.
	minDoubtUtilization = 0.675
	// conclusiveMargin is how far under the policer's utilization a lower bound must place the load.
	conclusiveMargin = 0.015
	// busyUtilization is the load from which a port tests its small paths too, and sends rate grants.
	busyUtilization = 0.4
)

// testBoosts holds the factor by which a load test raises the load, by test level. The first takes a
// fully planned link to its capacity, so it builds no queue on a healthy one.
var testBoosts = [...]float64{1 / route.TargetUtilization, 1.4, 1.7}

// resource is a path or one direction of a port, at the PoP that limits its load.
//
// A load test is conclusive if it gives a lower bound of the capacity under which the load is within
// the limit. Otherwise the next test has a higher level, and then that bound limits bulk.
type resource struct {
	part
	// These are the sums of all parts. load excludes padding.
	load, padding loadMeter
	estimate      estimate
	// bounds holds the highest lower bound of each recent testPeriod.
	bounds       [3]measurement
	conclusiveAt time.Duration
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
	if r.load.getRate() < minCapacityBps && !r.estimate.isReduced() {
		r.conclusiveAt = now
	}
}

// updateBackoff starts a backoff when the limit is exceeded, and extends it while isBinding is set.
func (r *resource) updateBackoff(now time.Duration, isBinding bool) {
	const backoffDuration = 2 * time.Second
	if r.isDivided() || r.load.getSustained() > r.getLimit(now) || now < r.backoffUntil && isBinding {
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
	if isUrgent || queue.rateBps > r.load.getSustained()*(1+tolerance) { // A link that is slower than its load overflows.
		r.estimate.recordQueue(queue, isUrgent)
	}
	// A bound is about a datagram short of the capacity, so a full link may need a queue to confirm it.
	if capacityBps := r.getCapacity(); queue.rateBps > capacityBps*(1-tolerance/2) && r.getRecentBound(queue.measuredAt) > capacityBps*healthyFactor {
		r.conclusiveAt = max(r.conclusiveAt, queue.measuredAt)
	}
}

func (r *resource) recordBound(bound measurement) {
	if bound.rateBps == 0 || r.leader != nil {
		return
	}
	if r.foreignShare > tolerance && r.load.getPeak() > r.getCapacity() { // The bound includes foreign load that has ended.
		return
	}
	if r.estimate.isReduced() { // On a healthy link, this would cause doubt.
		bound.rateBps -= r.getBurstError(bound.rateBps)
	}
	r.estimate.recordBound(bound, sharedBoundError*r.getForeignWeight())
	period := uint(bound.measuredAt / testPeriod)
	if stored := &r.bounds[period%uint(len(r.bounds))]; bound.rateBps > stored.rateBps || bound.measuredAt-stored.measuredAt > testPeriod {
		*stored = bound
	}
	if r.getTestedLoad(bound.measuredAt, r.load.getMean()) < bound.rateBps*(r.getMaxUtilization()-conclusiveMargin) {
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

func (r *resource) isInDoubt(now time.Duration) bool { return now-r.conclusiveAt > doubtTimeout }

// getTestedLoad returns loadBps, or the planned load if doubt may be what limits the link. A test of
// the limited load would end the doubt, and the excess would return.
func (r *resource) getTestedLoad(now time.Duration, loadBps float64) float64 {
	const limitedFraction = 0.9
	if !r.isInDoubt(now) || loadBps+r.padding.getMean() < r.getCapacity()*minDoubtUtilization*limitedFraction {
		return loadBps
	}
	return max(loadBps, r.getCapacity()*(route.TargetUtilization-r.getSlack()))
}

// getSlack returns the fraction of the capacity that bulk leaves for the error of the estimate.
func (r *resource) getSlack() float64 {
	if r.estimate.isReduced() {
		return route.MeasuredCapacitySlack
	}
	return 0
}

// getMaxUtilization includes padding, of which a reduced link has more.
func (r *resource) getMaxUtilization() float64 { return policerUtilization - r.getSlack()*2/3 }

// getTestLevel returns an index of testBoosts. The tests of a reduced link exceed its estimate, to
// find the end of the cut. A test that has built a queue needs no higher level.
func (r *resource) getTestLevel(now time.Duration) int {
	isUncertain := r.isInDoubt(now) || r.estimate.isReduced()
	switch {
	case r.leader != nil:
		return 0
	case isUncertain && now-r.estimate.candidate.measuredAt > doubtTimeout:
		return 2
	case isUncertain || r.isInDoubt(now+testPeriod):
		return 1
	}
	return 0
}

// getMaxTotalPadding returns the padding that gives a test of level the rate that it has on a full link.
func (r *resource) getMaxTotalPadding(level int) float64 {
	return max(r.getCapacity()*route.TargetUtilization*testBoosts[level]-r.load.getRate(), 0)
}

// getTotalPadding returns the rate that the next test adds to the load.
func (r *resource) getTotalPadding(now time.Duration) float64 {
	level, loadBps := r.getTestLevel(now), r.load.getRate()
	if r.estimate.isReduced() {
		return r.getMaxTotalPadding(level)
	}
	return min(r.getTestedLoad(now, loadBps)*testBoosts[level]-loadBps, r.getMaxTotalPadding(level))
}

// getPadding returns this part's portion of getTotalPadding.
func (r *resource) getPadding(now time.Duration) float64 {
	if r.leader != nil {
		return min(r.ownLoad.getRate()*(testBoosts[0]-1), r.getMaxPadding(1))
	}
	return max(r.getTotalPadding(now)-r.getForeignLoad()*(testBoosts[0]-1), 0)
}

// getMaxPadding returns what the normal padding of the other parts leaves of getMaxTotalPadding.
func (r *resource) getMaxPadding(level int) float64 {
	return max(r.getMaxTotalPadding(level)-r.getForeignLoad()*(testBoosts[0]-1), 0)
}

func (r *resource) isBusy() bool { return r.load.getPeak() > r.getCapacity()*busyUtilization }

// getLimit returns the rate, without padding, above which bulk is dropped.
func (r *resource) getLimit(now time.Duration) float64 {
	capacityBps, utilization := r.getCapacity(), r.getMaxUtilization()
	// The queues of a healthy shared link often look like a small cut, so it has a constant slack instead.
	slack := sharedSlack*r.getForeignWeight() + r.estimate.getSmallCutSlack(now)*(1-r.getForeignWeight())
	limitBps := capacityBps*min(utilization, policerUtilization-slack) - policerMarginBps
	if r.leader != nil {
		return min(float64(r.leader.GetLimitBps()), capacityBps*utilization)
	}
	if r.isInDoubt(now) {
		limitBps = min(limitBps, max(r.getRecentBound(now)*(utilization-conclusiveMargin)-policerMarginBps, capacityBps*minDoubtUtilization))
	}
	// The padding of the last second is less than that of the next if the level has risen.
	const dutyCycle = float64(testDuration) / float64(time.Second)
	nextPaddingBps := (r.getTotalPadding(now) + r.load.getRate()*(testBoosts[0]-1)) * dutyCycle
	return max(limitBps-max(r.padding.getMean(), nextPaddingBps), capacityBps/2)
}

// loadMeter turns a byte count into the rates of the updates of the last second.
type loadMeter struct {
	byteCount uint64
	ratesBps  [4]float64 // Newest first.
}

func (m *loadMeter) update(byteCount uint64, elapsed time.Duration) {
	m.addRate(max(8*float64(int64(byteCount-m.byteCount))/elapsed.Seconds(), 0))
	m.byteCount = byteCount
}

func (m *loadMeter) addRate(rateBps float64) {
	m.ratesBps = [...]float64{rateBps, m.ratesBps[0], m.ratesBps[1], m.ratesBps[2]}
}

func (m *loadMeter) getRate() float64 { return m.ratesBps[0] }

func (m *loadMeter) getOldest() float64 { return m.ratesBps[len(m.ratesBps)-1] }

func (m *loadMeter) getMean() float64 {
	return (m.ratesBps[0] + m.ratesBps[1] + m.ratesBps[2] + m.ratesBps[3]) / 4
}

// getSustained discounts a single high rate, and follows a fall at once.
func (m *loadMeter) getSustained() float64 { return min(m.getRate(), m.getMean()) }

func (m *loadMeter) getPeak() float64 { return slices.Max(m.ratesBps[:]) }
