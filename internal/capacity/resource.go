package capacity

import (
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/route"
)

const (
	// maxProvenUtilization is the load, over a lower bound of the capacity, that needs no harder test.
	// Padding adds 2 points to it.
	maxProvenUtilization = 0.825
	// After maxProofAge, two tests have been inconclusive.
	maxProofAge = 21 * testPeriod / 8
	// The margin then rises by marginRise per update. Otherwise it falls by marginFall.
	marginRise, marginFall, maxMargin = 0.02, 0.001, 0.12
	// busyUtilization is the load from which a port tests its small paths too, and sends allowances.
	busyUtilization = 0.4
)

// testBoosts holds the factor by which a load test raises the load, by test level. The first takes a
// fully planned link to its capacity, so it builds no queue on a healthy one.
var testBoosts = [...]float64{1 / route.TargetUtilization, 1.4, 1.7}

// resource is a path or one direction of a port, at the PoP that limits its load.
//
// A load test either proves that the load is under the limit, or builds a queue that gives the
// capacity. If timing noise hides both, the next test has a higher level.
type resource struct {
	// load excludes padding.
	load, padding loadMeter
	estimate      estimate
	// provenAt is the time of the last conclusive test.
	provenAt time.Duration
	// margin is the fraction of the capacity by which the limit is lower, because tests are inconclusive.
	margin float64
}

// updateRates takes cumulative byte counts.
func (r *resource) updateRates(now, elapsed time.Duration, loadBytes, paddedBytes uint64) {
	r.load.update(loadBytes, elapsed)
	r.padding.update(paddedBytes, elapsed)
	if r.load.getRate() < minCapacityBps && !r.estimate.isReduced() {
		r.provenAt = now
	}
	if now-r.provenAt > maxProofAge {
		r.margin = min(r.margin+marginRise, maxMargin)
	} else {
		r.margin = max(r.margin-marginFall, 0)
	}
}

func (r *resource) recordQueue(queue measurement, isUrgent bool) {
	// A link that is slower than its load overflows.
	if !isUrgent && queue.rateBps*healthyFactor < r.load.getSustained() || !r.estimate.recordQueue(queue, isUrgent) {
		return
	}
	if r.provenAt = max(r.provenAt, queue.measuredAt); queue.relativeError < tolerance {
		r.margin = 0
	}
}

func (r *resource) recordBound(bound measurement) {
	r.estimate.recordBound(bound)
	if r.load.getSustained() < bound.rateBps*maxProvenUtilization {
		r.provenAt = max(r.provenAt, bound.measuredAt)
	}
}

// getTestLevel returns an index of testBoosts. The tests of a reduced link exceed its estimate, to
// find the end of the cut.
func (r *resource) getTestLevel(now time.Duration) int {
	switch age := now - r.provenAt; {
	case age > maxProofAge || r.estimate.isReduced() && r.estimate.hasRisen:
		return 2
	case age > maxProofAge-testPeriod || r.estimate.isReduced():
		return 1
	}
	return 0
}

// getMaxPadding returns the padding that gives a test of level the rate that it has on a full link.
func (r *resource) getMaxPadding(level int) float64 {
	return max(r.estimate.getCapacity()*route.TargetUtilization*testBoosts[level]-r.load.getRate(), 0)
}

// getPadding returns the rate that the next test adds to the load.
func (r *resource) getPadding(now time.Duration) float64 {
	level := r.getTestLevel(now)
	if r.estimate.isReduced() {
		return r.getMaxPadding(level)
	}
	return min(r.load.getRate()*(testBoosts[level]-1), r.getMaxPadding(level))
}

func (r *resource) isBusy() bool { return r.load.getPeak() > r.estimate.getCapacity()*busyUtilization }

// getLimit returns the rate, without padding, above which bulk is dropped.
func (r *resource) getLimit(now time.Duration) float64 {
	capacityBps := r.estimate.getCapacity()
	limitBps := capacityBps*(guardUtilization-r.margin) - guardMarginBps
	// The padding of the last second is less than that of the next if the level has risen.
	const dutyCycle = float64(testDuration) / float64(time.Second)
	nextPaddingBps := (r.getPadding(now) + r.load.getRate()*(testBoosts[0]-1)) * dutyCycle
	return max(limitBps-max(r.padding.getMean(), nextPaddingBps), capacityBps/2)
}

// loadMeter turns a byte count into the rates of the updates of the last second.
type loadMeter struct {
	byteCount uint64
	ratesBps  [4]float64 // Newest first.
}

func (m *loadMeter) update(byteCount uint64, elapsed time.Duration) {
	m.ratesBps = [...]float64{max(8*float64(int64(byteCount-m.byteCount))/elapsed.Seconds(), 0), m.ratesBps[0], m.ratesBps[1], m.ratesBps[2]}
	m.byteCount = byteCount
}

func (m *loadMeter) getRate() float64 { return m.ratesBps[0] }

func (m *loadMeter) getMean() float64 {
	return (m.ratesBps[0] + m.ratesBps[1] + m.ratesBps[2] + m.ratesBps[3]) / 4
}

// getSustained discounts a single high rate, and follows a fall at once.
func (m *loadMeter) getSustained() float64 { return min(m.getRate(), m.getMean()) }

func (m *loadMeter) getPeak() float64 { return slices.Max(m.ratesBps[:]) }
