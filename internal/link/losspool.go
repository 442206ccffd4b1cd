package link

import (
	"sync"
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

const (
	// A path adds at most maxPooledConfidence to its pool, so it takes three to start or end a verdict.
	maxPooledConfidence = 4.5
	poolConfidence      = 13
	// Clean paths dilute the samples, so minPoolVerdicts on paths in close succession also suffice.
	// Background loss causes some too, so each gapsPerVerdict gaps that led to none cancel one.
	minPoolVerdicts = 3
	gapsPerVerdict  = 4

	// In a sweep, a path counts as clean from sweepConfidence. One that is presumed lossy needs
	// releaseConfidence, because an error would attract calls.
	sweepConfidence = 4
	// backgroundSamples is the memory of a pool's background loss.
	backgroundSamples = 3000
	negligibleLoss    = backgroundLoss / 10

	// Each verdict on a path starts a test of relatedTestCount other paths of its port.
	relatedTestCount = 8
	// testRequestLifetime is also the least time between two requested tests of a path.
	testRequestLifetime = 2 * time.Second
)

// lossPool tests all paths of one port and direction as if they were one path. Two probes a second
// cannot show 3% loss on an idle path, but those of a hundred paths can. Its verdict starts a sweep,
// which sorts the paths into lossy and clean ones. It is safe for concurrent use.
type lossPool struct {
	mutex      sync.Mutex
	detector   lossDetector
	background backgroundMeter
	// The next pendingTestCount paths that add samples are tested, unless verdictAt is long ago.
	pendingTestCount int
	verdictAt        time.Duration
	lossyCount       float64
	// cleanEvidence sums the peak confidence of each path's sweep. A lossy path adds 1 on average.
	cleanEvidence float64
}

// backgroundMeter measures the loss of a pool's clean paths.
type backgroundMeter struct {
	samples lossSamples
	// pastRates were taken at snapshotAt and incidentDuration before it.
	pastRates  [2]float64
	snapshotAt time.Duration
}

func (m *backgroundMeter) addSamples(now time.Duration, samples lossSamples) {
	if now-m.snapshotAt > incidentDuration {
		m.pastRates, m.snapshotAt = [2]float64{m.samples.getRate(), m.pastRates[0]}, now
	}
	m.samples = m.samples.add(samples)
	m.samples = m.samples.scale(backgroundSamples / max(m.samples.sentCount, backgroundSamples))
}

// getRate returns the rate from before the fault if there is one, because lossy paths count as clean
// until their verdict.
func (m *backgroundMeter) getRate(hasFault bool) float64 {
	if hasFault {
		return min(m.samples.getRate(), m.pastRates[1])
	}
	return m.samples.getRate()
}

// portPools holds the loss state of a port's paths to PoPs, or of those to edges.
type portPools struct {
	outbound, inbound lossPool
	retestBudget      probeBudget
}

// verdictThreshold is the evidence that makes a path lossy, in a pool without background loss.
type verdictThreshold struct{ gapCount, confidence float64 }

// isReached needs more confidence the more the pool's clean paths lose, up to verdictConfidence.
func (t verdictThreshold) isReached(samples lossSamples, backgroundRate float64) bool {
	weight := min(max(backgroundRate-negligibleLoss, 0)/backgroundLoss, 1)
	return samples.gapCount >= t.gapCount &&
		samples.getLossyConfidence() >= max(t.confidence, min(t.confidence+weight*verdictConfidence, verdictConfidence))
}

// pathLoss is the loss of one path, as a member of a pool. Both ends of the path keep one: the
// sender pools it with its other outbound paths, and the receiver with its other inbound paths.
type pathLoss struct {
	lossDetector
	scope wire.LossScope
	sweep sweepState
	// isIndependent means that the verdict is older than the pool's, and so outlasts it.
	isIndependent          bool
	verdictAt, requestedAt time.Duration
}

// sweepState is pending from the start of a pool's verdict until the path has proved lossy or clean.
type sweepState struct {
	isPending bool
	samples   lossSamples
	// cleanConfidence is the highest that samples have reached.
	cleanConfidence float64
}

// addPooledSamples returns the scope of the pool.
func (p *pathLoss) addPooledSamples(now time.Duration, pool *lossPool, samples lossSamples, threshold verdictThreshold) wire.LossScope {
	wasLossy, previousConfidence := p.isLossy, p.getConfidence()
	background := p.addSamples(now, samples)
	confidence := p.getConfidence()

	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.background.addSamples(now, background)
	if wasLossy && !p.isLossy {
		confidence = recoveryConfidence
		pool.cleanEvidence += sweepConfidence
	}
	if !pool.detector.isLossy {
		pool.lossyCount = max(pool.lossyCount-background.gapCount/gapsPerVerdict, 0)
	}
	weight := 0.0
	if headroom := maxPooledConfidence - previousConfidence; headroom > 0 && pool.acceptsSamples(p, wasLossy) {
		weight = headroom / max(confidence-previousConfidence, headroom)
	}
	pool.addSamples(now, samples.scale(weight))
	switch {
	case p.isLossy:
	case samples.gapCount > 0 && threshold.isReached(p.contrary, pool.background.getRate(p.sweep.isPending)):
		if p.sweep.isUndecided() {
			p.contrary = p.sweep.samples.add(samples) // Those that start with a gap overstate the loss.
		}
		pool.recordVerdict(now, p.contrary)
		p.startVerdict(now)
	case p.sweep.isPending:
		p.sweep.addSamples(pool, samples)
	case pool.pendingTestCount > 0 && now-pool.verdictAt < testRequestLifetime && p.requestTest(now):
		pool.pendingTestCount--
	}
	return pool.getScope()
}

func (p *pathLoss) startVerdict(now time.Duration) {
	p.declareLossy()
	p.verdictAt, p.isIndependent, p.sweep = now, false, sweepState{}
}

func (s *sweepState) addSamples(pool *lossPool, samples lossSamples) {
	s.samples = s.samples.add(samples)
	confidence := max(s.cleanConfidence, pool.detector.getCleanConfidence(s.samples))
	pool.cleanEvidence += min(confidence, sweepConfidence) - min(s.cleanConfidence, sweepConfidence)
	s.cleanConfidence = confidence
	s.isPending = s.cleanConfidence < releaseConfidence
}

func (s *sweepState) isUndecided() bool { return s.isPending && s.cleanConfidence < sweepConfidence }

// acceptsSamples lets only paths without a verdict start the pool's. Clean samples end it only if they
// are from paths that were certainly lossy, or follow those of such a path.
func (p *lossPool) acceptsSamples(member *pathLoss, wasLossy bool) bool {
	switch p.getScope() {
	case wire.LossOnFewPaths:
		return !wasLossy
	case wire.LossOnManyPaths:
		return wasLossy && (member.isConfirmed() || p.background.getRate(true) < negligibleLoss || p.detector.getConfidence() >= retestConfidence)
	}
	return wasLossy || member.sweep.isPending
}

func (p *lossPool) addSamples(now time.Duration, samples lossSamples) {
	detector := &p.detector
	wasLossy := detector.isLossy
	detector.addSamples(now, samples)
	switch {
	case wasLossy && (!detector.isLossy || !detector.hasRecentLoss(now) || p.lossyCount < 1 && p.cleanEvidence >= recoveryConfidence):
		detector.clearVerdict()
		p.lossyCount = 0
	case !wasLossy && detector.getConfidence() >= poolConfidence:
		p.startVerdict()
	}
}

func (p *lossPool) startVerdict() {
	p.detector.declareLossy()
	p.cleanEvidence, p.pendingTestCount = 0, 0
}

// recordVerdict notes that samples have made one path lossy.
func (p *lossPool) recordVerdict(now time.Duration, samples lossSamples) {
	if !p.detector.isLossy && now-p.verdictAt > testRequestLifetime {
		p.lossyCount = 0
	}
	p.lossyCount++
	p.verdictAt, p.detector.lastLossAt = now, now
	switch {
	case p.detector.isLossy:
		p.detector.contrary = samples
		p.detector.declareLossy()
	case p.lossyCount > minPoolVerdicts-1:
		p.detector.contrary = samples
		p.startVerdict()
	default:
		p.pendingTestCount = relatedTestCount
	}
}

func (p *lossPool) getScope() wire.LossScope {
	switch {
	case !p.detector.isLossy:
		return wire.LossOnFewPaths
	case p.lossyCount <= minPoolVerdicts+p.cleanEvidence/2:
		return wire.LossOnManyPaths
	}
	return wire.LossOnAllPaths
}

// setScope applies the start or the end of a pool's verdict to the path.
func (p *pathLoss) setScope(now time.Duration, scope wire.LossScope) {
	switch {
	case p.scope == wire.LossOnFewPaths && scope != wire.LossOnFewPaths:
		p.isIndependent = p.isLossy && now-p.verdictAt > lossMemory/2
		p.sweep = sweepState{isPending: !p.isLossy, samples: p.contrary}
	case p.scope != wire.LossOnFewPaths && scope == wire.LossOnFewPaths:
		if p.sweep = (sweepState{}); !p.isIndependent {
			p.clearVerdict()
		}
	}
	p.scope = scope
}

// expireVerdict is for a path that is not retested, so that no samples would end its verdict.
func (p *pathLoss) expireVerdict(now time.Duration) {
	if p.isLossy && p.scope == wire.LossOnFewPaths && !p.hasRecentLoss(now) {
		p.clearVerdict()
	}
}

// requestTest reports whether the request is a new one.
func (p *pathLoss) requestTest(now time.Duration) bool {
	if now-p.requestedAt < testRequestLifetime {
		return false
	}
	p.requestedAt = now
	return true
}
