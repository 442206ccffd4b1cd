package link

import (
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

// Loss detection has four parts (journal/loss-detection.md):
//
//   - lossFilter turns the counter gaps of a path into the odds that it loses 2% or more.
//   - lossVerdict compares the odds with thresholds.
//   - lossTest sends probes while the odds are between them, first where an error would cost most.
//   - lossSweep and the link's other paths give hints, which raise the odds of a change that
//     related paths have just shown.

const (
	// lossRateSamples is the memory of the reported loss rate.
	lossRateSamples = 1000
	// lossMemory is how long a gap counts as recent.
	lossMemory = 8 * time.Second
	// From imminentLogOdds on a path with calls, the providers that they would move to are tested.
	imminentLogOdds = 1
	// accessSuspicionTime is how long traffic avoids an access path after a gap at doubtLogOdds.
	accessSuspicionTime = 4 * time.Second
)

func (l *Link) isLossy(p *path) bool { return p.loss.isLossy }

// addLossSamples reports whether the link may need probes.
func (l *Link) addLossSamples(now time.Duration, acked *path, ack wire.Ack) (needsPoll bool) {
	state, samples := &acked.loss, acked.size.discountProbe(countLossSamples(acked.lastAck, ack))
	state.rate += (samples.lostCount - state.rate*samples.sentCount) / max(samples.sentCount, lossRateSamples)
	if state.inFlightCount = max(state.inFlightCount-samples.sentCount, 0); acked.confirmedAt > state.lastTrainAt {
		state.inFlightCount = 0 // The receiver does not count every gap.
	}
	l.detectBurst(now, acked, samples)
	hasChanged, hasGap := l.updateVerdict(now, acked, samples, ack.LossHint), samples.gapCount > 0
	isImminent := hasGap && state.logOdds > imminentLogOdds && acked.mayLoseCalls(now) && state.hints == lossHints{}
	if isPresumed := state.isLossy && !hasGap; hasChanged && !isPresumed || isImminent {
		l.hintSiblings(now, acked)
	}
	if l.profile.Backbone && hasGap && state.logOdds < suspectLogOdds {
		l.monitor.backgroundLossAt.store(now)
		state.backgroundLossAt = now
	}
	if !l.profile.Backbone {
		if hasGap && !state.isLossy && state.logOdds > doubtLogOdds {
			state.avoidUntil = now + accessSuspicionTime
		}
		state.expire(now)
	}
	return hasGap || state.isLossy || state.isSuspect
}

// hintSiblings passes a change of source on to the link's other providers, which may share its cause.
// Loss that a sweep explains concerns only those that calls move to, or that have a hint already.
func (l *Link) hintSiblings(now time.Duration, source *path) {
	hint := wire.LossHint{Scope: wire.ScopeManyPaths, IsRecovery: source.loss.logOdds < imminentLogOdds}
	concernsAll := hint.IsRecovery || source.carriesExpedited(now) || source.loss.hints.getSweepScope(false) == wire.ScopeFewPaths
	for _, sibling := range l.paths {
		if state := &sibling.loss; sibling != source && (concernsAll || state.hints != lossHints{}) {
			state.linkHint, state.linkHintAt = hint, now
			l.updateVerdict(now, sibling, lossSamples{}, state.hints.peerSweep)
		}
	}
}

// buildLossContext needs a gap on an access path, because nothing would test one that a hint had made lossy.
func (l *Link) buildLossContext(now time.Duration, p *path, sweep *lossSweep) lossContext {
	return lossContext{
		port: l.getSweeps(p), sweep: sweep, needsOwnGap: !l.profile.Backbone,
		hasBackgroundLoss: now-l.monitor.backgroundLossAt.load() < lossMemory,
	}
}

func (l *Link) updateVerdict(now time.Duration, p *path, samples lossSamples, peerHint wire.LossHint) (hasChanged bool) {
	state, wasSuspect := &p.loss, p.loss.isSuspect
	context := l.buildLossContext(now, p, &l.getSweeps(p).outbound)
	context.peerHint, context.needsOwnGap = peerHint, context.needsOwnGap || p.carriesExpedited(now)
	if now-state.linkHintAt < hintLifetime {
		context.linkHint = state.linkHint
	}
	hasChanged = state.addSamples(now, samples, context)
	if samples.lostCount > 0 || state.isSuspect && !wasSuspect {
		p.size.requestProbe(now, true)
	}
	return hasChanged
}

// addInboundSamples tests what has arrived since the last acknowledgement, and adds the port's hint to ack.
func (l *Link) addInboundSamples(now time.Duration, received *path, ack *wire.Ack) {
	state, sweep := &received.inbound.loss, &l.getSweeps(received).inbound
	samples := countLossSamples(received.inbound.pooledAck, *ack)
	received.inbound.pooledAck = *ack
	if received.lastAck.IsReverseNarrow || ack.IsOverflowing {
		samples = lossSamples{}
	}
	l.detectBurst(now, received, samples)
	state.addSamples(now, samples, l.buildLossContext(now, received, sweep))
	ack.LossHint = sweep.getHint(now)
	if !l.profile.Backbone || state.logOdds < 0 {
		state.expire(now)
	}
}
