package capacity

import (
	"math"
	"time"
)

const (
	// minCapacityBps bounds a measurement from below. Less load than this is not tested.
	minCapacityBps = 500e3
	// A rate within tolerance of the assumed capacity confirms it.
	tolerance     = 0.02
	healthyFactor = 1 - tolerance
	// minChange of a measured capacity is worth an epoch.
	minChange = 0.01
	// Two queues agree if their rates differ by less than maxSpread.
	maxSpread          = 0.06
	minConfirmationAge = 3 * testPeriod / 4
	maxConfirmationAge = 7 * testPeriod / 2
	// An estimate that has risen, and then rises by recoveryFactor, returns to the declared capacity.
	recoveryFactor = 1.15
)

// measurement is a rate, and when the link had it.
type measurement struct {
	rateBps, relativeError float64
	measuredAt             time.Duration
}

// combineWith returns the mean of two measurements, weighted by the inverse of their variances.
func (m measurement) combineWith(other measurement) measurement {
	variance, otherVariance := math.Pow(max(m.relativeError, minChange), 2), math.Pow(max(other.relativeError, minChange), 2)
	m.rateBps += (other.rateBps - m.rateBps) * variance / (variance + otherVariance)
	m.relativeError = min(m.relativeError, other.relativeError)
	return m
}

// estimate is the capacity of one path, or of one direction of a port. Only a queue lowers it, and
// any higher rate that the link has carried since then raises it.
type estimate struct {
	declaredBps float64
	// measuredBps is 0 unless the capacity is lower than declared.
	measuredBps float64
	measuredAt  time.Duration
	// hasRisen is set if measuredBps is a lower bound, and not the rate of a queue.
	hasRisen bool
	// candidate is a queue that the next one may confirm.
	candidate measurement
}

func (e *estimate) isReduced() bool { return e.measuredBps > 0 }

func (e *estimate) getCapacity() float64 {
	if e.isReduced() {
		return min(e.measuredBps, e.declaredBps)
	}
	return e.declaredBps
}

func (e *estimate) setCapacity(result measurement) {
	e.measuredAt, e.hasRisen = result.measuredAt, false
	if rateBps := max(result.rateBps, minCapacityBps); rateBps > e.declaredBps*healthyFactor {
		e.measuredBps = 0
	} else if math.Abs(rateBps/e.getCapacity()-1) > minChange {
		e.measuredBps = rateBps
	}
}

// recordQueue reports whether the estimate now has the rate of a standing queue. Unless isUrgent is set, a
// lower one must repeat in the next test: an overloaded host also has queues, but no constant rate.
func (e *estimate) recordQueue(queue measurement, isUrgent bool) bool {
	// A rate that is too high breaks the utilization limit, so the low end of the error counts.
	healthyBps, highBps := e.declaredBps*healthyFactor, queue.rateBps*(1+queue.relativeError)
	if queue.rateBps /= max(1+queue.relativeError-minChange, 1); !e.isReduced() && queue.rateBps < healthyBps && highBps > healthyBps {
		return false
	}
	previous, age := e.candidate, queue.measuredAt-e.candidate.measuredAt
	isRepeated := age < maxConfirmationAge && math.Abs(previous.rateBps/queue.rateBps-1) < maxSpread
	isConfirmed := isRepeated && age > minConfirmationAge
	if isSameOverload := isUrgent && age < minConfirmationAge && previous.measuredAt == e.measuredAt; isConfirmed || isSameOverload {
		queue = queue.combineWith(previous)
	}
	// Noise resembles a queue at the rate of the load, which must not displace that of a load test.
	if isConfirmed || !isRepeated && (isUrgent || queue.rateBps > previous.rateBps || age > 2*minConfirmationAge) {
		e.candidate = queue
	}
	isPreciseRise := queue.rateBps > e.getCapacity() && queue.relativeError < tolerance
	if !isConfirmed && !isUrgent && !isPreciseRise {
		return math.Abs(min(queue.rateBps, e.declaredBps)/e.getCapacity()-1) < tolerance
	}
	e.setCapacity(queue)
	return true
}

// isRefutedBy is false of a bound that may be from before the cut.
func (m measurement) isRefutedBy(bound measurement) bool {
	return bound.measuredAt > m.measuredAt && bound.rateBps > m.rateBps*(1+2*tolerance)
}

// recordBound raises the estimate. One rise may only correct an error, so
// that the declared capacity would cause another overload.
func (e *estimate) recordBound(bound measurement) {
	if e.candidate.isRefutedBy(bound) {
		e.candidate = measurement{}
	}
	if !e.isReduced() || !(measurement{rateBps: e.measuredBps, measuredAt: e.measuredAt}).isRefutedBy(bound) {
		return
	}
	if e.hasRisen && bound.rateBps > e.measuredBps*recoveryFactor {
		bound.rateBps = e.declaredBps
	}
	e.setCapacity(bound)
	e.hasRisen = true
}

// restoreCapacity takes an estimate from before a restart, unless there is a newer one.
func (e *estimate) restoreCapacity(now time.Duration, rateKbps uint32) {
	if rateKbps > 0 && e.measuredAt == 0 {
		e.setCapacity(measurement{rateBps: toBps(rateKbps), measuredAt: now})
	}
}

func toBps(rateKbps uint32) float64 { return float64(rateKbps) * 1e3 }

func toKbps(rateBps float64) uint32 { return uint32(min(rateBps/1e3, math.MaxUint32)) }

func toPermille(fraction float64) uint8 { return uint8(min(1000*fraction, math.MaxUint8)) }
