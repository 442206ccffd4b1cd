package link

import (
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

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
	if headroom := maxPooledConfidence - previousConfidence; headroom > 0 && pool.acceptsSamples(p, wasLossy, samples) {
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
