package capacity

import (
	"time"

	"vasterline.dev/vasterline/internal/route"
)

// getSlack returns the fraction of the capacity that bulk leaves for the error of the estimate.
func (r *resource) getSlack() float64 {
	if r.estimate.isReduced() {
		return route.MeasuredCapacitySlack
	}
	return 0
}

// getMaxUtilization includes padding, of which a reduced link has more.
func (r *resource) getMaxUtilization() float64 { return policerUtilization - r.getSlack()*2/3 }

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
		limitBps = min(limitBps, r.getDoubtLimit(now))
	}
	// The padding of the last second is less than that of the next if the level has risen.
	const dutyCycle = float64(testDuration) / float64(time.Second)
	nextPaddingBps := (r.getTotalPadding(now) + r.load.getRate()*(testBoosts[0]-1)) * dutyCycle
	deliveredBps := r.suspectedCut.getMaxCapacity(now)
	if !r.isTestLimited {
		slack += suspicionSlack
	}
	limitBps = min(limitBps, deliveredBps*(policerUtilization-slack-r.getSlack()/3)-policerMarginBps)
	limitBps -= max(r.padding.getMean(), nextPaddingBps)
	if r.riseLimits[0] > 0 {
		limitBps = min(limitBps, capacityBps*r.riseLimits[0])
	}
	return max(limitBps, min(capacityBps, deliveredBps)/2)
}

// updateRiseLimit makes the limit of a shared link rise slowly after doubt. After a step, the parts overshoot it.
func (r *resource) updateRiseLimit(now time.Duration) {
	const maxRise = 0.02
	r.riseLimits[0], r.riseLimits[1] = r.riseLimits[1], 0
	if r.hasForeignLoad() && now < r.limitedUntil {
		r.riseLimits[1] = r.getLimit(now)/max(r.getCapacity(), 1) + maxRise
	}
}

// getDoubtLimit includes padding.
func (r *resource) getDoubtLimit(now time.Duration) float64 {
	minBps := r.getCapacity() * minDoubtUtilization
	if r.hasForeignLoad() && now < r.limitedUntil { // A link that was not quite full hides a deeper cut.
		minBps = min(minBps, r.getRecentBound(now)*maxJitterFactor*route.TargetUtilization)
	}
	limitBps := max(r.getRecentBound(now)*(r.getMaxUtilization()-conclusiveMargin)-policerMarginBps, minBps)
	// Under jitter, a bound can be too high, and a second queue can take many tests.
	if queue := r.estimate.candidate; !r.hasForeignLoad() && now < r.limitedUntil && now-queue.measuredAt < maxConfirmationAge {
		limitBps = min(limitBps, max(queue.rateBps*route.TargetUtilization, minBps*fullUtilization))
	}
	return limitBps
}
