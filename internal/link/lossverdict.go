package link

import (
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

const (
	// During an incident, minVerdictGaps make an idle path lossy, and incumbentConfidence one with calls.
	minVerdictGaps      = 3
	incumbentConfidence = 3
	incidentDuration    = 3 * time.Second
	// deferredConfidence holds calls on a path with less than heavyLoss while the paths that they
	// would move to are under test.
	deferredConfidence = 20
	heavyLoss          = 0.1
	// With suspectExcess losses above lossThreshold, a test runs without a pause.
	suspectExcess = 3
	// accessSuspicionTime is how long traffic avoids an access path after two losses close together.
	accessSuspicionTime = 4 * time.Second
)

// isLossy reports whether traffic must avoid p. A path that a sweep has not reached is presumed to be
// like the rest of its pool or link. Calls leave a path only for a loss of its own.
func (l *Link) isLossy(p *path) bool {
	state := &p.loss
	return state.isLossy || state.sweep.isPending && l.profile.Backbone && !state.isIncumbent &&
		(state.scope == wire.LossOnAllPaths || slices.ContainsFunc(l.paths, func(sibling *path) bool { return sibling.loss.isLossy }))
}

// addLossSamples reports whether the path may need probes.
func (l *Link) addLossSamples(now time.Duration, acked *path, ack wire.Ack) (needsPoll bool) {
	state, samples := &acked.loss, acked.size.discountProbe(countLossSamples(acked.lastAck, ack))
	state.rate += (samples.lostCount - state.rate*samples.sentCount) / max(samples.sentCount, lossRateSamples)
	wasLossy, wasUndecided := state.isLossy, state.sweep.isUndecided()
	scope := state.addPooledSamples(now, &l.getPools(acked).outbound, samples, l.getOutboundThreshold(now, acked))
	if state.scope == wire.LossOnFewPaths {
		state.isIncumbent = acked.carriesExpedited(now)
	}
	state.setScope(now, max(scope, ack.LossScope))
	if !l.profile.Backbone {
		state.expireVerdict(now)
	}
	if state.isLossy != wasLossy || state.sweep.isUndecided() != wasUndecided {
		state.round = probeRound{}
	}
	if ack.RequestsTest {
		state.requestTest(now)
	}
	if ack.RequestsTest || state.verdictAt == now || state.sweep.isUndecided() && !wasUndecided {
		l.recordLossIncident(now, &state.pathLoss)
	}
	l.detectBurst(now, acked, samples)
	if samples.lostCount > 0 {
		acked.size.requestProbe(now, true)
		if !l.profile.Backbone && state.hasRepeatedGaps() {
			state.avoidUntil = now + accessSuspicionTime
		}
	}
	if state.verdictAt == now || !state.isLossy && state.getConfidence() >= incumbentConfidence && l.hasTraffic(now) {
		l.testSiblings(now, acked)
	}
	return samples.lostCount > 0 || state.isLossy || state.sweep.isPending || state.requestedAt == now
}

// testSiblings tests the providers that traffic is about to move to, which may share the cause of the
// loss on suspect. Those that are idle and have gaps of their own share its verdict.
func (l *Link) testSiblings(now time.Duration, suspect *path) {
	if suspect.loss.scope == wire.LossOnAllPaths && !l.hasExpeditedTraffic(now) {
		return // The port explains the loss.
	}
	for _, sibling := range l.paths {
		if suspect.loss.isLossy && sibling.loss.hasRepeatedGaps() && !sibling.carriesExpedited(now) {
			sibling.loss.startVerdict(now)
			sibling.loss.round = probeRound{}
		}
		sibling.loss.requestTest(now)
		sibling.loss.siblingLossAt = now
	}
}

// recordLossIncident prolongs an incident only for a verdict at full confidence. Otherwise background
// loss would sustain it with the wrong verdicts that it allows.
func (l *Link) recordLossIncident(now time.Duration, cause *pathLoss) {
	isCertain := cause.verdictAt == now && cause.history.getLossyConfidence() >= verdictConfidence
	if l.profile.Backbone && (isCertain || now-l.monitor.lossIncidentAt.load() > lossMemory) {
		l.monitor.lossIncidentAt.store(now)
	}
}

// hasLossIncident reports whether a related path has just proved lossy. Faults rarely hit one path
// alone, so further gaps are then more likely the same fault than background loss.
func (l *Link) hasLossIncident(now time.Duration) bool {
	if l.profile.Backbone {
		return now-l.monitor.lossIncidentAt.load() < incidentDuration
	}
	return slices.ContainsFunc(l.paths, func(p *path) bool { return now-p.loss.verdictAt < incidentDuration })
}

// addInboundSamples pools what has arrived since the last acknowledgement, and adds the result to ack.
func (l *Link) addInboundSamples(now time.Duration, received *path, ack *wire.Ack) {
	state := &received.inbound.loss
	samples := countLossSamples(received.inbound.pooledAck, *ack)
	received.inbound.pooledAck = *ack
	if received.lastAck.IsReverseNarrow || ack.IsOverflowing {
		samples = lossSamples{}
	}
	l.detectBurst(now, received, samples)
	state.setScope(now, state.addPooledSamples(now, &l.getPools(received).inbound, samples, l.getIdleThreshold(now, state)))
	state.expireVerdict(now)
	ack.LossScope, ack.RequestsTest = state.scope, state.requestedAt == now
	if state.verdictAt == now {
		received.loss.requestTest(now)
		l.recordLossIncident(now, state)
	}
}

func (l *Link) getIdleThreshold(now time.Duration, state *pathLoss) verdictThreshold {
	switch {
	case state.sweep.isUndecided():
		return verdictThreshold{gapCount: 1}
	case l.hasLossIncident(now):
		return verdictThreshold{gapCount: minVerdictGaps}
	}
	return verdictThreshold{minVerdictGaps, verdictConfidence}
}

// getOutboundThreshold needs more evidence where a wrong verdict would move calls.
func (l *Link) getOutboundThreshold(now time.Duration, p *path) verdictThreshold {
	isUnderTest := func(other *path) bool {
		state := &other.loss
		return other != p && !l.isLossy(other) && !state.hasRepeatedGaps() && l.delivers(other) && (state.round.probeCount > 0 || other.awaitsRound())
	}
	state := &p.loss
	threshold := l.getIdleThreshold(now, &state.pathLoss)
	switch {
	case !p.carriesExpedited(now), state.sweep.isPending && !state.isIncumbent:
	case state.sweep.isPending && state.scope == wire.LossOnAllPaths:
		threshold = verdictThreshold{gapCount: minVerdictGaps}
	case threshold.confidence < incumbentConfidence:
		threshold = verdictThreshold{minVerdictGaps, incumbentConfidence}
	case state.isSuspect() && state.contrary.getRate() < heavyLoss && slices.ContainsFunc(l.paths, isUnderTest):
		threshold.confidence = deferredConfidence
	}
	return threshold
}

func (d *lossDetector) isSuspect() bool { return !d.isLossy && d.contrary.getExcess() >= suspectExcess }

func (d *lossDetector) hasRepeatedGaps() bool { return !d.isLossy && d.contrary.gapCount >= 2 }
