package link

import (
	"math"
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

const (
	// Loss under backgroundLoss must cause no verdict, and lossLimit or more must.
	backgroundLoss = 0.01
	lossLimit      = 0.02
	// lossThreshold is the observed rate at which the two are equally likely.
	lossThreshold = (lossLimit - backgroundLoss) / math.Ln2

	// Confidences are log-likelihood ratios: chance reaches one about once in e^confidence gaps.
	verdictConfidence = 11
	// A verdict ends at releaseConfidence plus the confidence that supports it, up to recoveryConfidence.
	releaseConfidence  = 9
	recoveryConfidence = 16
	// A verdict that background loss has caused rarely gets confirmedGapCount gaps.
	confirmedGapCount = 10
	maxHistoryGaps    = 50
	// lossMemory without a loss ends a verdict that gets too few samples for either.
	lossMemory = 8 * time.Second
	// lossRateSamples is the memory of the reported loss rate.
	lossRateSamples = 1000
	// A datagram that is overtaken has one to two reorderWindows to arrive.
	reorderWindow = 5 * time.Millisecond
)

// pendingGaps holds a receiver's counter gaps until reordering can no longer explain them.
type pendingGaps struct {
	previous, current lossSamples
	windowEnd         time.Duration
}

// add takes a negative missingCount for a late datagram. commit must precede it.
func (g *pendingGaps) add(missingCount, gapCount int) {
	window := &g.current
	if missingCount > 0 {
		window.gapCount += float64(gapCount)
	} else if g.previous.lostCount > 0 {
		window = &g.previous
	}
	window.lostCount += float64(missingCount)
}

// commit adds the gaps that are old enough to ack.
func (g *pendingGaps) commit(now time.Duration, ack *wire.Ack) {
	if now < g.windowEnd {
		return
	}
	for range min(1+(now-g.windowEnd)/reorderWindow, 2) {
		ack.LostCount += uint16(int(g.previous.lostCount))
		ack.GapCount += uint8(int(max(min(g.previous.gapCount, g.previous.lostCount), 0)))
		g.previous, g.current = g.current, lossSamples{}
	}
	g.windowEnd = now + reorderWindow
}

// lossSamples counts datagrams, the lost ones among them, and the runs of lost ones.
type lossSamples struct{ sentCount, lostCount, gapCount float64 }

// countLossSamples returns what happened between two acknowledgements. lostCount is negative when
// datagrams that were counted as lost arrive late.
func countLossSamples(previous, current wire.Ack) lossSamples {
	lostCount := float64(int16(current.LostCount - previous.LostCount))
	return lossSamples{
		sentCount: max(float64(int32(current.DatagramCount-previous.DatagramCount))+lostCount, 0),
		lostCount: lostCount,
		gapCount:  min(float64(current.GapCount-previous.GapCount), lostCount),
	}
}

func (s lossSamples) add(other lossSamples) lossSamples {
	return lossSamples{s.sentCount + other.sentCount, s.lostCount + other.lostCount, s.gapCount + other.gapCount}
}

func (s lossSamples) scale(factor float64) lossSamples {
	return lossSamples{s.sentCount * factor, s.lostCount * factor, s.gapCount * factor}
}

func (s lossSamples) getRate() float64 { return s.lostCount / max(s.sentCount, 1) }

// getExcess returns the number of losses above lossThreshold.
func (s lossSamples) getExcess() float64 { return s.lostCount - lossThreshold*s.sentCount }

// getLikelihoodRatio returns the log-likelihood ratio of the observed rate against rate, if losses
// are independent. With bursts it must be divided by their mean length.
func (s lossSamples) getLikelihoodRatio(rate float64) float64 {
	expectedCount := rate * max(s.sentCount, 1)
	if s.lostCount <= 0 {
		return expectedCount
	}
	return s.lostCount*math.Log(s.lostCount/expectedCount) - s.lostCount + expectedCount
}

// getLossyConfidence returns the confidence that loss exceeds backgroundLoss. A gap adds 0.2 at 2% loss,
// 0.6 at 4% and 2.4 at 30%, whatever its length. The first adds nothing, because it starts the samples.
func (s lossSamples) getLossyConfidence() float64 {
	if s.gapCount <= 1 || s.getExcess() <= 0 {
		return 0
	}
	return s.getLikelihoodRatio(backgroundLoss) * (s.gapCount - 1) / s.lostCount
}

// lossDetector is a two-sided cumulative-sum test of whether loss is above lossThreshold.
type lossDetector struct {
	isLossy bool
	// contrary holds the latest samples, for as long as their sum contradicts isLossy.
	contrary lossSamples
	// history holds the samples that support a verdict.
	history    lossSamples
	cleanRun   float64
	lastLossAt time.Duration
}

// addSamples may end a verdict. The caller starts one, because the confidence that it needs varies.
// It returns the samples that have turned out to be background loss.
func (d *lossDetector) addSamples(now time.Duration, samples lossSamples) (background lossSamples) {
	if d.cleanRun += samples.sentCount; samples.lostCount > 0 {
		d.cleanRun, d.lastLossAt = 0, now
	}
	d.contrary = d.contrary.add(samples)
	switch excess := d.contrary.getExcess(); {
	case !d.isLossy && excess <= 0:
		background, d.contrary = d.contrary, lossSamples{}
	case d.isLossy && excess >= 0:
		d.declareLossy()
	case d.isLossy && d.getConfidence() >= min(releaseConfidence+d.history.getLossyConfidence(), recoveryConfidence):
		background = d.contrary
		d.clearVerdict()
	}
	return background
}

// getConfidence returns the confidence that isLossy is wrong.
func (d *lossDetector) getConfidence() float64 {
	if d.isLossy {
		return d.getCleanConfidence(d.contrary)
	}
	return d.contrary.getLossyConfidence()
}

// getCleanConfidence returns the confidence that samples lack the loss that the history shows. A short
// history is taken for 4% in bursts of 4, whose long clean runs are the easiest to mistake for none.
func (d *lossDetector) getCleanConfidence(samples lossSamples) float64 {
	if samples.getExcess() >= 0 {
		return 0
	}
	model := d.history.add(lossSamples{sentCount: 300, lostCount: 12, gapCount: 3})
	confidence := samples.getLikelihoodRatio(min(max(model.getRate(), lossLimit), 2*lossLimit)) * model.gapCount / model.lostCount
	// Samples just under lossThreshold are far from 4%, but not from lossLimit.
	return min(confidence, 2*samples.getLikelihoodRatio(lossLimit))
}

// declareLossy starts or confirms a verdict.
func (d *lossDetector) declareLossy() {
	history := d.history.add(d.contrary)
	d.isLossy, d.contrary, d.history = true, lossSamples{}, history.scale(maxHistoryGaps/max(history.gapCount, maxHistoryGaps))
}

func (d *lossDetector) clearVerdict() {
	d.isLossy, d.contrary, d.history = false, lossSamples{}, lossSamples{}
}

func (d *lossDetector) isConfirmed() bool { return d.history.gapCount >= confirmedGapCount }

func (d *lossDetector) hasRecentLoss(now time.Duration) bool { return now-d.lastLossAt < lossMemory }
