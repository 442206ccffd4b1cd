package capacity

import (
	"math"
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

// sample describes datagrams that arrived together.
type sample struct {
	arrivedAt time.Duration
	// queueDelay is the delay above the path's base delay.
	queueDelay time.Duration
	sharing
	wireBytes, paddingBytes int
	missingCount            int
}

// countDelayingBytes returns the bytes whose transmission is part of queueDelay, because the base
// delay is that of a probe.
func (s *sample) countDelayingBytes() int {
	const maxProbeBytes = 150
	return max(min(s.wireBytes, wire.UnderlayMTU)-maxProbeBytes, 0)
}

// sharing compares the delay of datagrams with that of a datagram from another peer, which arrived
// at the same port just before. It is zero without such a datagram.
type sharing struct{ comparedDelay, sharedDelay time.Duration }

func (s *sharing) addSharing(other sharing) {
	s.comparedDelay += other.comparedDelay
	s.sharedDelay += other.sharedDelay
}

// isPortQueue reports whether the queue was at the receiver's port, which all peers share.
func (s *sharing) isPortQueue() bool { return 5*s.sharedDelay > 2*s.comparedDelay }

func (s *sharing) isPathQueue() bool { return s.comparedDelay > 0 && !s.isPortQueue() }

// period accumulates consecutive samples.
type period struct {
	firstAt, lastAt           time.Duration
	byteCount                 int
	sampleCount, missingCount int
	sharing
}

func (p *period) addSample(s *sample) {
	if p.sampleCount++; p.sampleCount == 1 {
		p.firstAt = s.arrivedAt // Its bytes were transmitted before the period began.
	} else {
		p.byteCount += s.wireBytes
	}
	p.lastAt = max(p.lastAt, s.arrivedAt)
	p.missingCount += s.missingCount
	p.addSharing(s.sharing)
}

func (p *period) getDuration() time.Duration { return p.lastAt - p.firstAt }

func (p *period) getRate() float64 { return 8 * float64(p.byteCount) / p.getDuration().Seconds() }

const (
	// An overload is a queue that stays above busyDelay for minOverloadDuration and reaches overloadDelay.
	busyDelay           = 8 * time.Millisecond
	overloadDelay       = 18 * time.Millisecond
	minOverloadDuration = 40 * time.Millisecond
	// spikeDelay is more than a load test adds on a link whose capacity is known.
	spikeDelay = 15 * time.Millisecond
	// maxOverloadDuration makes a timing error of 1 ms a rate error of 0.5%.
	maxOverloadDuration = 200 * time.Millisecond
)

// overloadDetector finds standing queues. It tells one from a longer fiber, a stalled process or
// jitter by how it began: a queue grows a little with each datagram, and those come as a step.
type overloadDetector struct {
	period
	peakDelay, largestStep time.Duration
	// variation sums the changes of the delay, which was last lastDelay.
	variation, lastDelay time.Duration
	isReported           bool
	spikes               spikeCounter
}

// addSample returns each overload once, when it ends or has lasted maxOverloadDuration. With
// acceptLoss, heavy loss also proves one: a sparse path sees a fast-growing queue as a step.
func (d *overloadDetector) addSample(s *sample, acceptLoss bool) (overload period, found bool) {
	if s.queueDelay < busyDelay || d.sampleCount > 0 && s.arrivedAt-d.lastAt > maxOverloadDuration {
		overload, found = d.period, d.isOverload(acceptLoss)
		if !found && !d.isReported && d.peakDelay >= spikeDelay {
			d.spikes.addSpike(s.arrivedAt)
		}
		*d = overloadDetector{peakDelay: min(s.queueDelay, busyDelay), spikes: d.spikes}
		if s.queueDelay >= spikeDelay { // A path with only probes has no periods.
			d.spikes.addSpike(s.arrivedAt)
		}
		return overload, found
	}
	if d.period.addSample(s); d.sampleCount > 1 {
		d.variation += (s.queueDelay - d.lastDelay).Abs()
	}
	d.lastDelay = s.queueDelay
	d.largestStep, d.peakDelay = max(d.largestStep, s.queueDelay-d.peakDelay), max(d.peakDelay, s.queueDelay)
	if d.getDuration() < maxOverloadDuration || !d.isOverload(acceptLoss) {
		return period{}, false
	}
	d.isReported = true
	return d.period, true
}

// hasGrownGradually uses that a datagram adds no more delay than the time that it takes on the link.
func (d *overloadDetector) hasGrownGradually() bool {
	return d.largestStep <= min(d.peakDelay/3, busyDelay/2+4*d.getDuration()/time.Duration(d.sampleCount))
}

func (d *overloadDetector) isOverload(acceptLoss bool) bool {
	const minSampleCount, minMissingCount = 6, 4
	if d.sampleCount < minSampleCount || d.isReported || d.peakDelay < overloadDelay || d.getDuration() < minOverloadDuration {
		return false
	}
	if d.missingCount >= max(minMissingCount, d.sampleCount/5) {
		return acceptLoss || d.hasGrownGradually()
	}
	return d.hasGrownGradually() && !d.resemblesJitter()
}

// resemblesJitter is true of a delay that may have risen by chance. Load tests then decide.
func (d *overloadDetector) resemblesJitter() bool {
	const minPeakToVariation = 10
	return d.spikes.getCount(d.lastAt) > 0.5 || d.getRate() < 2*minCapacityBps ||
		minPeakToVariation*d.variation > d.peakDelay*time.Duration(d.sampleCount)
}

// spikeCounter counts the peaks of delay that were no overload. The count decays in about 2 s.
type spikeCounter struct {
	count     float64
	updatedAt time.Duration
}

func (c *spikeCounter) getCount(now time.Duration) float64 {
	return c.count * math.Exp(-(now-c.updatedAt).Seconds()/2)
}

func (c *spikeCounter) addSpike(now time.Duration) { *c = spikeCounter{c.getCount(now) + 1, now} }

const (
	// A load test takes the first testDuration of each testPeriod of a clock. The period divides
	// the range of a wire.Timestamp, so both ends of a path can tell when one runs.
	testPeriodBits = 20
	testPeriod     = time.Microsecond << testPeriodBits
	testDuration   = 50 * time.Millisecond
	// The delay at each end of a test is the minimum over testEdge.
	testEdge = 10 * time.Millisecond
	// The samples within sharingWindow of a test's end say where its queue is.
	sharingWindow = 25 * time.Millisecond
	// minDelayGrowth is what a test causes at 104% of the capacity.
	minDelayGrowth = 2 * time.Millisecond
)

func getTestPhase(clock wire.Timestamp) time.Duration {
	return time.Duration(clock) * time.Microsecond % testPeriod
}

// testDetector measures how much the delay grows during each load test.
type testDetector struct {
	period
	// number identifies the test that is running or next.
	number               wire.Timestamp
	startDelay, endDelay time.Duration
	endPhase             time.Duration
	endBytes             int
	bound                boundMeter
	// wander is the delay above the base before recent tests. Jitter that keeps the order of a dense
	// stream changes the delay slowly, so a jitterMeter misses it.
	wander           time.Duration
	hasStart, hasEnd bool
}

type testResult struct {
	period
	growth, endPhase, endDelay time.Duration
	endBytes                   int
	boundBps                   float64
	hasQueue                   bool
}

// addSample returns the result of a test once it has ended. clock is when the sample would have
// passed the test's clock without queueing, and jitter the mean change of delay between samples.
func (d *testDetector) addSample(s *sample, clock wire.Timestamp, jitter time.Duration, loadBps float64) (result testResult, found bool) {
	const numberMask = 1<<(32-testPeriodBits) - 1
	number := (clock - wire.NewTimestamp(testDuration+sharingWindow)) >> testPeriodBits
	if (number+1)&numberMask == d.number { // Overtaken by a later sample.
		return result, false
	}
	if number != d.number {
		growth := d.endDelay - d.startDelay
		d.wander = max(d.startDelay, min(d.wander, busyDelay)*3/4)
		result = testResult{
			period: d.period, growth: growth, endPhase: d.endPhase, endDelay: d.endDelay, endBytes: d.endBytes,
			boundBps: max(d.bound.boundBps, loadBps), hasQueue: growth > minDelayGrowth+2*max(jitter, 2*d.wander),
		}
		found = d.hasStart && d.hasEnd && d.getDuration() > testDuration*2/3 && d.getRate() > minCapacityBps*confirmationFactor
		*d = testDetector{number: number, wander: d.wander}
	}
	phase := getTestPhase(clock)
	if phase < testDuration {
		d.period.addSample(s)
	}
	isStart := phase > testPeriod-testEdge || phase < testEdge
	if isStart || phase < testDuration {
		d.bound.addSample(s, isStart, loadBps*testBoost)
	}
	switch {
	case isStart:
		if !d.hasStart || s.queueDelay < d.startDelay {
			d.hasStart, d.startDelay = true, s.queueDelay
		}
	case phase < testDuration-sharingWindow:
		d.sharing = sharing{}
	case phase >= testDuration && phase < testDuration+sharingWindow:
		d.addSharing(s.sharing)
	case phase >= testDuration-testEdge && phase < testDuration && (!d.hasEnd || s.queueDelay < d.endDelay):
		d.hasEnd, d.endDelay, d.endPhase, d.endBytes = true, s.queueDelay, phase, s.countDelayingBytes()
	}
	return result, found
}

// boundMeter finds a lower bound of the capacity. All that arrives after one datagram has crossed
// the link since the earliest time at which that datagram could have arrived.
type boundMeter struct {
	period
	firstDelay time.Duration
	boundBps   float64
}

// addSample restarts the period if canStart is set and its rate so far is under expectedBps.
func (m *boundMeter) addSample(s *sample, canStart bool, expectedBps float64) {
	if s.arrivedAt < m.firstAt {
		return
	}
	m.period.addSample(s)
	bitCount, duration := 8*float64(m.byteCount), m.getDuration()+m.firstDelay
	if m.sampleCount == 1 || canStart && bitCount < expectedBps*(duration-s.queueDelay).Seconds() {
		*m = boundMeter{firstDelay: s.queueDelay}
		m.period.addSample(s)
		m.byteCount = min(s.countDelayingBytes(), int(expectedBps/8*s.queueDelay.Seconds()))
	} else if duration > testDuration*2/3 {
		m.boundBps = max(m.boundBps, bitCount/duration.Seconds())
	}
}

// jitterMeter is the mean difference in delay between consecutive samples, as in RTP.
type jitterMeter struct{ mean, lastDelay time.Duration }

func (m *jitterMeter) addSample(s *sample) {
	m.mean += ((s.queueDelay - m.lastDelay).Abs() - m.mean) / 64
	m.lastDelay = s.queueDelay
}
