package link

import (
	"sync"
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

const (
	// A path adds at most maxPooledConfidence to its pool, so it takes several to start or end a verdict.
	maxPooledConfidence = 4.5
	poolConfidence      = 13
	// Clean paths dilute the samples, so minPoolVerdicts on paths in close succession also suffice.
	// Background loss causes some too, so each gapsPerVerdict gaps that led to none cancel one.
	minPoolVerdicts = 3
	gapsPerVerdict  = 4

	// In a sweep, a path counts as clean from sweepConfidence. One that is presumed lossy needs
	// releaseConfidence, because an error would attract calls.
	sweepConfidence = 4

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
	// lossyCount counts the verdicts on paths that have led to the pool's, or followed it.
	lossyCount float64
	// cleanEvidence sums the peak confidence of each path's sweep. A lossy path adds 1 on average.
	cleanEvidence float64
}

// portPools holds the loss state of a port's paths to PoPs, or of those to edges.
type portPools struct {
	outbound, inbound lossPool
	retestBudget      probeBudget
}

// acceptsSamples lets only paths without a verdict start the pool's. Clean samples end it only if they
// are from paths that were certainly lossy, or follow those of such a path.
func (p *lossPool) acceptsSamples(member *pathLoss, wasLossy bool, samples lossSamples) bool {
	switch p.getScope() {
	case wire.LossOnFewPaths:
		return !wasLossy
	case wire.LossOnManyPaths:
		return wasLossy && (member.isConfirmed() || p.background.getRate(true) < negligibleLoss || p.detector.getConfidence() >= retestConfidence)
	}
	// A few clean paths must not outweigh the rest, so only the first samples of a sweep count.
	return wasLossy || member.sweep.isPending && member.sweep.samples.add(samples).sentCount <= shortRoundSize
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

// getScope compares verdicts with the samples that they took, and not with clean paths, which take
// longer to show.
func (p *lossPool) getScope() wire.LossScope {
	switch {
	case !p.detector.isLossy:
		return wire.LossOnFewPaths
	case p.lossyCount <= minPoolVerdicts+p.cleanEvidence/2:
		return wire.LossOnManyPaths
	}
	return wire.LossOnAllPaths
}
