package link

import (
	"sync"
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

const (
	// A pool's verdict needs the gaps of at least minPoolGaps/maxPooledGaps paths.
	maxPooledGaps  = 3
	minPoolGaps    = 12
	poolConfidence = 13
	// Clean paths dilute the samples, so minPoolVerdicts on paths in close succession also suffice.
	minPoolVerdicts = 3
	// maxPooledSamples keeps one busy path from outweighing the rest.
	maxPooledSamples = 300

	// Each verdict on a path starts a test of relatedTestCount other paths of its port.
	relatedTestCount = 5
	// testRequestLifetime is also the least time between two requested tests of a path.
	testRequestLifetime = 2 * time.Second
)

// lossPool tests all paths of one port and direction as if they were one path. Two probes a second
// cannot show 3% loss on an idle path, but those of a hundred paths can. It is safe for concurrent use.
type lossPool struct {
	mutex    sync.Mutex
	detector lossDetector
	scope    wire.LossScope
	// The next pendingTestCount paths that add samples are tested, unless verdictAt is long ago.
	pendingTestCount int
	verdictAt        time.Duration
	verdictCount     int
}

// portPools holds the loss state of a port's paths to PoPs, or of those to edges.
type portPools struct {
	outbound, inbound lossPool
	retestBudget      probeBudget
}

// pathLoss is the loss of one path, as a member of a pool. Both ends of the path keep one: the
// sender pools it with its other outbound paths, and the receiver with its other inbound paths.
type pathLoss struct {
	lossDetector
	scope wire.LossScope
	// isPresumed means that the verdict is the pool's, and the path has lost nothing since.
	isPresumed bool
	// isIndependent means that the verdict is older than the pool's, and so outlasts it.
	isIndependent          bool
	verdictAt, requestedAt time.Duration
}

// addPooledSamples returns the scope of the pool. confidence is what a verdict on the path needs.
func (p *pathLoss) addPooledSamples(now time.Duration, pool *lossPool, samples lossSamples, confidence float64) wire.LossScope {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.addSamples(now, samples.scale(p.getPoolWeight(pool.scope, samples)))
	wasLossy := p.isLossy
	p.addSamples(now, samples)
	switch {
	case wasLossy && !p.isLossy:
		pool.scope = min(pool.scope, wire.LossOnManyPaths)
	case !wasLossy && p.contrary.gapCount > maxPooledGaps && p.contrary.getConfidence() >= confidence:
		p.declareLossy()
		p.verdictAt, p.isIndependent = now, false
		pool.recordVerdict(now)
	case !wasLossy && pool.pendingTestCount > 0 && now-pool.verdictAt < testRequestLifetime && p.requestTest(now):
		pool.pendingTestCount--
	}
	p.isPresumed = p.isPresumed && p.isLossy && samples.lostCount <= 0
	return pool.scope
}

// getPoolWeight returns the part of samples that counts in the pool. A pool's verdict starts with
// losses on several paths, and ends only when several of those that lost are clean.
func (p *pathLoss) getPoolWeight(scope wire.LossScope, samples lossSamples) float64 {
	weight, hasLost := min(maxPooledSamples/max(samples.sentCount, 1), 1), p.isLossy && !p.isPresumed
	switch {
	case scope == wire.LossOnFewPaths && !hasLost:
		return min(weight, max(maxPooledGaps-p.contrary.gapCount, 0)/max(samples.gapCount, 1))
	case scope != wire.LossOnFewPaths && p.isLossy && (samples.lostCount > 0 || hasLost && p.cleanRun < maxPooledSamples):
		return weight
	}
	return 0
}

func (p *lossPool) addSamples(now time.Duration, samples lossSamples) {
	detector := &p.detector
	detector.addSamples(now, samples)
	switch {
	case p.scope != wire.LossOnFewPaths && (!detector.isLossy || !detector.hasRecentLoss(now)):
		detector.clearVerdict()
		p.scope = wire.LossOnFewPaths
	case !detector.isLossy && detector.contrary.gapCount >= minPoolGaps && detector.contrary.getConfidence() >= poolConfidence:
		detector.declareLossy()
		p.scope = wire.LossOnAllPaths
	}
}

// recordVerdict notes that one path is lossy by its own samples.
func (p *lossPool) recordVerdict(now time.Duration) {
	if now-p.verdictAt > testRequestLifetime {
		p.verdictCount = 0
	}
	p.verdictAt, p.pendingTestCount = now, relatedTestCount
	if p.verdictCount++; p.verdictCount >= minPoolVerdicts && p.scope == wire.LossOnFewPaths {
		p.detector.declareLossy()
		p.detector.lastLossAt, p.scope = now, wire.LossOnManyPaths
	}
}

// setScope applies the start or the end of a pool's verdict to the path.
func (p *pathLoss) setScope(now time.Duration, scope wire.LossScope) {
	switch {
	case p.scope == wire.LossOnFewPaths && scope != wire.LossOnFewPaths:
		if p.isIndependent = p.isLossy && now-p.verdictAt > lossMemory/2; !p.isLossy {
			p.isPresumed = p.contrary.lostCount == 0 || now-p.lastLossAt > time.Second
			p.declareLossy()
		}
	case p.scope != wire.LossOnFewPaths && scope == wire.LossOnFewPaths && p.isLossy && !p.isIndependent:
		p.clearVerdict()
		p.isPresumed = false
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
