package capacity

import (
	"sync/atomic"
	"time"

	"vasterline.dev/vasterline/internal/route"
	"vasterline.dev/vasterline/internal/wire"
)

const (
	// maxProvenUtilization leaves room under 85% for the padding of a test that overshoots.
	maxProvenUtilization = 0.841
	// busyUtilization is the load from which a port tests its small paths too, and sends allowances.
	busyUtilization = 0.4
	// limitLifetime spans three load tests.
	limitLifetime = 3*testPeriod + updateInterval/2
)

// proof keeps a link within the utilization limit when its estimate is too high. Each load test
// gives a lower bound of the capacity, which timing noise can only lower. If that bound does not
// cover the load, the next test overshoots. If that one fails too, the bound limits bulk.
type proof struct {
	// boundsBps holds the results of the last two tests, newest first.
	boundsBps               [2]float64
	wasInsufficient         bool
	retestUntil, limitUntil time.Duration
}

func (p *proof) isLimiting(now time.Duration) bool { return now < p.limitUntil }

func (p *proof) requestRetest(now time.Duration) {
	p.retestUntil = max(p.retestUntil, now+testPeriod*3/2)
}

func (p *proof) needsOvershoot(now time.Duration) bool {
	return now < max(p.retestUntil, p.limitUntil)
}

// resource is a path or one direction of a port, at the PoP that limits its load.
type resource struct {
	// load excludes padding.
	load, padding loadMeter
	estimate      estimate
	proof         proof
}

// recordBound takes the lower bound from a load test, during which the delay of the resource rose by growth.
func (r *resource) recordBound(now time.Duration, boundBps float64, growth time.Duration) {
	p, loadBps, capacityBps := &r.proof, r.load.getMean()+r.padding.getMean(), r.estimate.getCapacity()
	bestBps := boundBps
	if p.isLimiting(now) {
		if bestBps = max(boundBps, p.boundsBps[0]); growth < minDelayGrowth { // The test did not fill the link.
			boundBps = bestBps
		}
	}
	isInsufficient := loadBps > boundBps*maxProvenUtilization
	// A busy link is limited before its load reaches the bound, because that load may still be rising.
	isRelevant := r.isBusy() || loadBps > boundBps*route.TargetUtilization
	isFarBelow := bestBps < capacityBps*confirmationFactor
	isRetestFailure := p.needsOvershoot(now) && bestBps < capacityBps*healthyFactor
	if growth >= minDelayGrowth && isRelevant && r.needsOvershoot(now) && (isInsufficient || isFarBelow || isRetestFailure) {
		p.limitUntil = now + limitLifetime
	}
	if isInsufficient && (p.wasInsufficient || growth > minDelayGrowth/2) || r.isBusy() && growth > 2*minDelayGrowth && isFarBelow {
		p.requestRetest(now)
	}
	p.boundsBps, p.wasInsufficient = [2]float64{boundBps, p.boundsBps[0]}, isInsufficient
}

func (r *resource) isBusy() bool { return r.load.getPeak() > r.estimate.getCapacity()*busyUtilization }

// updateRates takes cumulative byte counts. The tests of a link that has just become busy, as after
// a restart, overshoot at once, because earlier ones proved little.
func (r *resource) updateRates(now, elapsed time.Duration, loadBytes, paddedBytes uint64) {
	wasBusy := r.isBusy()
	r.load.update(loadBytes, elapsed)
	r.padding.update(paddedBytes, elapsed)
	if r.isBusy() && !wasBusy {
		r.proof.requestRetest(now + testPeriod)
	}
}

func (r *resource) needsOvershoot(now time.Duration) bool {
	return r.estimate.isReduced() || r.proof.needsOvershoot(now)
}

// getOvershootBoost returns the factor by which a test that overshoots raises the load.
func (r *resource) getOvershootBoost() float64 {
	return min(r.estimate.getCapacity()*overshootFactor/max(r.load.getRate(), 1), maxBoost)
}

// getLimit returns the rate, without padding, above which bulk is dropped.
func (r *resource) getLimit(now time.Duration) float64 {
	capacityBps := r.estimate.getCapacity()
	if r.proof.isLimiting(now) {
		capacityBps = min(capacityBps, max(r.proof.boundsBps[0], r.proof.boundsBps[1]))
	}
	limitBps := min(capacityBps*guardUtilization, r.estimate.declaredBps*guardUtilization-guardMarginBps)
	return max(limitBps-r.padding.getMean(), capacityBps/2)
}

// hasUnconfirmedLimit reports whether only the bound, which timing noise lowers, calls for dropping bulk.
func (r *resource) hasUnconfirmedLimit(now time.Duration) bool {
	return r.proof.isLimiting(now) && r.load.getMean() < r.estimate.getCapacity()*guardUtilization
}

const sendLogResolution = 250 * time.Microsecond

// sendLog counts the bytes that a port sends in each part of its load test.
type sendLog [testDuration / sendLogResolution]atomic.Int64

func (l *sendLog) addBytes(phase time.Duration, wireBytes int) {
	if phase < testDuration {
		l[phase/sendLogResolution].Add(int64(wireBytes))
	}
}

// computeBound returns a lower bound of the port's capacity. The port is a FIFO queue, so a datagram
// near the end of the test shows by when all earlier ones had left it.
func (l *sendLog) computeBound(result *wire.LoadFeedback) (boundBps float64) {
	phase, queueDelay := time.Duration(result.EndPhaseMicros)*time.Microsecond, time.Duration(result.EndDelayMicros)*time.Microsecond
	byteCount := int64(0)
	for index := min(phase, testDuration)/sendLogResolution - 1; index >= 0; index-- {
		byteCount += l[index].Load()
		if start := index * sendLogResolution; start < testEdge && byteCount > 0 {
			boundBps = max(boundBps, 8*float64(byteCount+int64(result.EndBytes))/(phase+queueDelay-start).Seconds())
		}
	}
	return boundBps
}

func (l *sendLog) reset() {
	for index := range l {
		l[index].Store(0)
	}
}
