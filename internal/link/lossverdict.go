package link

import (
	"math"
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

// Thresholds on the log odds that a path is lossy.
const (
	// A gap makes a path suspect from suspectLogOdds. A suspicion and a verdict end at cleanLogOdds.
	suspectLogOdds, cleanLogOdds = -5, -10
	// A path becomes lossy at lossyLogOdds. With a hint, hintedLogOdds suffice, or hintedCallLogOdds under calls.
	lossyLogOdds, hintedLogOdds, hintedCallLogOdds = 5, 3, 4
	// From sweepLogOdds, a verdict is certain enough to start a sweep.
	sweepLogOdds = 6
	// A hint sets even odds at wire.ScopeManyPaths, and hintLogOdds at wire.ScopeAllPaths.
	hintLogOdds = 4
)

// lossHints are the changes that related paths have just shown: in the sweeps at this end and the other,
// and on the link's other providers.
type lossHints struct{ sweep, peerSweep, link wire.LossHint }

// getScope adds the link's hint to the sweeps', because they are independent. In a fault of many links,
// one provider's verdict thus stands for the others.
func (h lossHints) getScope(isRecovery bool) wire.LossScope {
	return min(h.getSweepScope(isRecovery)+h.link.GetScope(isRecovery), wire.ScopeAllPaths)
}

func (h lossHints) getSweepScope(isRecovery bool) wire.LossScope {
	return max(h.sweep.GetScope(isRecovery), h.peerSweep.GetScope(isRecovery))
}

// lossVerdict is the sequential test of one path. Both ends run it on the same samples.
type lossVerdict struct {
	filter  lossFilter
	logOdds float64
	// hints are those that filter reflects.
	hints lossHints
	// isSuspect means that a gap or a hint has opened the test of a path that is not lossy.
	isLossy, isSuspect bool
	// isUnconfirmed means that the path is lossy, and that no sweep predicted that or has followed it.
	isUnconfirmed bool
	lastGapAt     time.Duration
	vote          sweepVote
}

// lossContext is what a verdict needs to know about its surroundings.
type lossContext struct {
	port *portSweeps
	// sweep is the one of port in the path's direction.
	sweep              *lossSweep
	peerHint, linkHint wire.LossHint
	// needsOwnGap means that hints alone must not make the path lossy.
	needsOwnGap, hasBackgroundLoss bool
}

func (v *lossVerdict) addSamples(now time.Duration, samples lossSamples, context lossContext) (hasChanged bool) {
	// With few samples a second, the chance of a new fault would keep a recovery from reaching cleanLogOdds.
	if isRecovering := v.isLossy && v.logOdds < 0; !isRecovering {
		v.filter.advance(now)
	}
	v.applyHints(lossHints{context.sweep.getHint(now), context.peerHint, context.linkHint}, context.hasBackgroundLoss)
	context.sweep.addSamples(now, v, samples)
	v.filter.addSamples(samples)
	v.logOdds = v.filter.getLogOdds()

	hasGap := samples.gapCount > 0
	if hasGap {
		v.lastGapAt = now
	}
	v.isSuspect = (v.isSuspect || hasGap && v.logOdds > suspectLogOdds) && v.logOdds > cleanLogOdds
	if hasChanged = v.isVerdictWrong(hasGap, context.needsOwnGap); hasChanged {
		context.sweep.prolong(now, v.isLossy)
		if v.isLossy = !v.isLossy; !v.isLossy && !v.isUnconfirmed {
			context.port.start(now, v)
		}
		v.isUnconfirmed = v.isLossy && v.hints.getSweepScope(false) == wire.ScopeFewPaths
	}
	// The link's hint does not count, or wrong verdicts could spread from port to port.
	if v.isUnconfirmed && v.logOdds >= sweepLogOdds+hintLogOdds*float64(v.hints.link.GetScope(false)) {
		v.isUnconfirmed = false
		context.port.start(now, v)
	}
	return hasChanged
}

// applyHints also withdraws a hint that ends without having changed the verdict.
func (v *lossVerdict) applyHints(hints lossHints, hasBackgroundLoss bool) {
	previous, current := v.hints.getScope(v.isLossy), hints.getScope(v.isLossy)
	if v.hints = hints; current == previous {
		return
	}
	if previous == wire.ScopeFewPaths {
		// An idle path would not have shown background loss yet, and another provider may share a fault only mildly.
		if !v.isLossy && (hasBackgroundLoss || hints.getSweepScope(false) == wire.ScopeFewPaths) {
			v.filter.redraw(backgroundLevels, 0.5)
		}
		v.filter.redraw(selectLevels(!v.isLossy), math.Exp(-hintLogOdds))
		v.isSuspect = true
	}
	v.filter.raiseOdds(selectLevels(!v.isLossy), hintLogOdds*(float64(current)-float64(previous)))
}

func (v *lossVerdict) isVerdictWrong(hasGap, needsOwnGap bool) bool {
	switch scope := v.hints.getScope(v.isLossy); {
	case v.isLossy && (scope == wire.ScopeAllPaths || v.isUnconfirmed):
		return v.logOdds <= -hintedLogOdds
	case v.isLossy:
		return v.logOdds <= cleanLogOdds
	case scope == wire.ScopeFewPaths:
		return hasGap && v.logOdds >= lossyLogOdds
	case needsOwnGap:
		return hasGap && v.logOdds >= hintedCallLogOdds
	}
	return v.logOdds >= hintedLogOdds
}

// expire is for a path that may get no retests, so that no samples would end its verdict.
func (v *lossVerdict) expire(now time.Duration) {
	if v.isLossy && now-v.lastGapAt > lossMemory {
		*v = lossVerdict{}
	}
}
