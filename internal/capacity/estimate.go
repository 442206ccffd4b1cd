package capacity

import (
	"slices"
	"time"
)

const (
	// minCapacityBps bounds a measurement from below. Less load than this is not tested.
	minCapacityBps = 500e3
	// A rate within this factor of the assumed capacity confirms it.
	confirmationFactor = 0.96
	// A lower bound within this factor of the declared capacity confirms it.
	healthyFactor = 0.98
	// recoveryFactor times a measured capacity, carried twice in a row, ends the measurement.
	recoveryFactor = 1.08
)

// estimate is the capacity of one path, or of one direction of a port.
type estimate struct {
	declaredBps float64
	// measuredBps is 0 unless the capacity is lower than declared.
	measuredBps float64
	// highestCutBps is the highest value to which measuredBps has been lowered since it was 0.
	highestCutBps float64
	isRising      bool
	history       testHistory
}

// testHistory holds the rates of consecutive load tests that built a queue.
type testHistory struct {
	ratesBps [3]float64
	count    int
	// hasMiss is set after one test without a queue. A small queue is easily missed.
	hasMiss bool
}

func (e *estimate) isReduced() bool { return e.measuredBps > 0 }

func (e *estimate) getCapacity() float64 {
	if e.isReduced() {
		return min(e.measuredBps, e.declaredBps)
	}
	return e.declaredBps
}

// recordOverload takes the rate of a standing queue, and reports whether the estimate changed.
// Planned traffic cannot overload a link with nearly its assumed capacity, so such a rate is noise.
func (e *estimate) recordOverload(rateBps float64) bool {
	const maxOverloadFraction = 0.9
	return e.lowerTo(rateBps, maxOverloadFraction)
}

// lowerTo does nothing, and returns false, if rateBps is over maxFraction of the assumed capacity.
func (e *estimate) lowerTo(rateBps, maxFraction float64) bool {
	if rateBps = max(rateBps, minCapacityBps); rateBps > e.getCapacity()*maxFraction {
		return false
	}
	if !e.isReduced() {
		e.highestCutBps = 0
	}
	e.measuredBps, e.highestCutBps, e.isRising = rateBps, max(e.highestCutBps, rateBps), false
	return true
}

// raiseTo follows a lower bound of the capacity, and reports whether the estimate changed. One large
// rise may only correct an error, so that the declared capacity would cause another overload.
func (e *estimate) raiseTo(boundBps float64) bool {
	const minGain = 1.005 // A smaller one is not worth an epoch.
	if !e.isReduced() || boundBps < e.measuredBps*minGain {
		return false
	}
	wasRising := e.isRising
	e.isRising = boundBps > e.measuredBps*recoveryFactor
	switch e.measuredBps = boundBps; {
	case wasRising && e.isRising && boundBps < e.highestCutBps: // The later overloads of one cut measure too little.
		e.measuredBps, e.isRising = e.highestCutBps, false
	case wasRising && e.isRising, boundBps > e.declaredBps*healthyFactor:
		e.measuredBps = 0
	}
	return true
}

// testOutcome is what an estimate needs of a load test.
type testOutcome struct {
	rateBps, boundBps float64
	growth            time.Duration
	hasQueue          bool
}

// recordTest reports whether the estimate changed. Noise can only add delay, so one test can raise
// the estimate, while one with a queue must repeat.
func (e *estimate) recordTest(test testOutcome, canReduce bool) bool {
	const maxSpread = 1.1
	history, carriedBps := &e.history, min(test.boundBps, test.rateBps)
	if test.growth < minDelayGrowth && test.rateBps > e.measuredBps*recoveryFactor { // Jitter keeps the bound low.
		carriedBps = test.rateBps
	}
	if e.raiseTo(carriedBps) {
		*history = testHistory{}
		return true
	}
	if !test.hasQueue {
		if history.hasMiss = !history.hasMiss; !history.hasMiss || history.count == 0 {
			*history = testHistory{}
		}
		return false
	}
	e.isRising = false
	history.ratesBps[history.count%len(history.ratesBps)] = test.rateBps
	history.count++
	sorted := history.ratesBps
	if slices.Sort(sorted[:]); history.count < len(sorted) || sorted[2] > sorted[0]*maxSpread {
		return false
	}
	if e.isReduced() && sorted[0] > e.declaredBps*confirmationFactor { // The test overshoots even the restored capacity.
		e.measuredBps = 0
		return true
	}
	return canReduce && sorted[2] < e.getCapacity()*confirmationFactor && e.lowerTo(sorted[1], confirmationFactor)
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
