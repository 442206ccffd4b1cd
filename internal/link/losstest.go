package link

import (
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

const (
	// A wrong verdict on a path without expedited traffic moves no call, so it needs less confidence.
	idleConfidence      = 7
	expeditedConfidence = 11
	// deferredConfidence holds calls on a path with less than heavyLoss while the paths that they
	// would move to are under test.
	deferredConfidence = 20
	heavyLoss          = 0.1
	// With suspectConfidence, or suspectGapCount gaps above lossThreshold, a test runs until it decides.
	suspectConfidence = 3
	suspectGapCount   = 8
	// accessSuspicionTime is how long traffic avoids an access path after two losses close together.
	accessSuspicionTime = 4 * time.Second

	// A test sends 1,000 probes a second, in trains that cost one system call each.
	lossTrainLength   = 10
	lossTrainInterval = 10 * time.Millisecond
	// A long round shows 3% loss with a probability of 99.8%, and a short one with 78%.
	longRoundSize  = 200
	shortRoundSize = 50
	maxRoundSize   = 600
	retestInterval = 500 * time.Millisecond
	// trafficMemory is how long a link counts as in use after its last traffic.
	trafficMemory = time.Minute
)

// lossTest adds rounds of probes to an outbound path whose own datagrams are too few for a verdict.
type lossTest struct {
	pathLoss
	rate float64
	// avoidUntil is set on access links, where changing provider is cheaper than a test.
	avoidUntil time.Duration
	// isIncumbent means that the path carried expedited traffic when its pool's verdict began.
	isIncumbent                               bool
	remainingCount                            int
	roundStartedAt, lastTrainAt, nextRetestAt time.Duration
}

// isLossy reports whether traffic must avoid p. Calls leave a path only for a loss of its own.
func (l *Link) isLossy(p *path) bool {
	state := &p.loss
	return state.isLossy && (!state.isPresumed || state.scope == wire.LossOnAllPaths && l.profile.Backbone && !state.isIncumbent)
}

// addLossSamples reports whether the path may need probes.
func (l *Link) addLossSamples(now time.Duration, acked *path, ack wire.Ack) (needsPoll bool) {
	state, samples := &acked.loss, acked.size.discountProbe(countLossSamples(acked.lastAck, ack))
	state.rate += (samples.lostCount - state.rate*samples.sentCount) / max(samples.sentCount, lossRateSamples)
	scope := state.addPooledSamples(now, &l.getPools(acked).outbound, samples, l.getRequiredConfidence(now, acked))
	if state.scope == wire.LossOnFewPaths {
		state.isIncumbent = acked.carriesExpedited(now)
	}
	switch scope = max(scope, ack.LossScope); {
	case state.scope == wire.LossOnFewPaths && scope == wire.LossOnManyPaths && state.isIncumbent:
		state.scope = scope // One background loss must not move its calls.
		state.requestTest(now)
	case !acked.size.isNarrow():
		state.setScope(now, scope)
	}
	if !l.profile.Backbone {
		state.expireVerdict(now)
	}
	if ack.RequestsTest {
		state.requestTest(now)
	}
	if state.verdictAt == now {
		l.monitor.speculativeBudget.refill()
	}
	if samples.gapCount > 0 && samples.lostCount > samples.gapCount {
		l.recordBurst(now, acked)
	}
	if samples.lostCount > 0 {
		acked.size.requestProbe(now, true)
		if !l.profile.Backbone && state.contrary.gapCount >= 2 {
			state.avoidUntil = now + accessSuspicionTime
		}
		// Traffic is about to move to another provider, which may share the cause of the loss.
		if l.hasTraffic(now) && (state.isSuspect() || state.verdictAt == now) {
			for _, sibling := range l.paths {
				sibling.loss.requestTest(now)
			}
		}
	}
	return samples.lostCount > 0 || state.isLossy || state.requestedAt == now
}

// addInboundSamples pools what has arrived since the last acknowledgement, and adds the result to ack.
func (l *Link) addInboundSamples(now time.Duration, received *path, ack *wire.Ack) {
	state := &received.inbound.loss
	samples := countLossSamples(received.inbound.pooledAck, *ack)
	received.inbound.pooledAck = *ack
	if received.lastAck.IsReverseNarrow {
		samples = lossSamples{}
	}
	state.setScope(now, state.addPooledSamples(now, &l.getPools(received).inbound, samples, idleConfidence))
	state.expireVerdict(now)
	ack.LossScope, ack.RequestsTest = state.scope, state.requestedAt == now
	if state.verdictAt == now {
		received.loss.requestTest(now)
	}
}

func (l *Link) getRequiredConfidence(now time.Duration, p *path) float64 {
	isUnderTest := func(other *path) bool {
		state := &other.loss
		return other != p && !state.isLossy && l.delivers(other) && (state.remainingCount > 0 || other.awaitsRound())
	}
	switch {
	case !p.carriesExpedited(now):
		return idleConfidence
	case p.loss.contrary.getRate() < heavyLoss && slices.ContainsFunc(l.paths, isUnderTest):
		return deferredConfidence
	}
	return expeditedConfidence
}

func (t *lossTest) isSuspect() bool {
	gapCount := t.contrary.gapCount
	return !t.isLossy && (gapCount >= suspectGapCount || gapCount > 2 && t.contrary.getConfidence() >= suspectConfidence)
}

// awaitsRound reports whether the last probes are still unacknowledged.
func (p *path) awaitsRound() bool { return p.confirmedAt < p.loss.lastTrainAt-Tick }

func (l *Link) hasTraffic(now time.Duration) bool { return now-l.lastTrafficAt < trafficMemory }

func (l *Link) planLossTest(now time.Duration, current *path, actions *Actions) {
	state := &current.loss
	if !l.delivers(current) || !l.isTestAllowed(now) {
		state.remainingCount = 0
		return
	}
	if state.remainingCount <= 0 {
		if state.isLossy {
			state.remainingCount = l.startRecoveryRound(now, current, actions)
		} else {
			state.remainingCount = l.startDetectionRound(now, current)
		}
		if state.remainingCount == 0 {
			return
		}
		state.roundStartedAt = now
	}
	if actions.isDue(now, state.lastTrainAt, lossTrainInterval) && l.spendTotalBudget(now, lossTrainLength) > 0 {
		state.lastTrainAt = now
		state.remainingCount -= lossTrainLength
		train := &actions.LossTrains[current.provider]
		train.DatagramCount, train.Request = lossTrainLength, wire.AckNormal
		if state.remainingCount <= 0 && state.isLossy && state.contrary.sentCount >= shortRoundSize {
			train.Request = wire.AckImmediate // The next round waits for it.
		}
	}
}

// isTestAllowed keeps the thousands of access links of a lossy provider from all testing it. They
// change provider on a suspicion, and test only when several lose and the PoP is in question.
func (l *Link) isTestAllowed(now time.Duration) bool {
	if l.profile.Backbone || l.selection.Quality() == Lossy {
		return true
	}
	failingCount := 0
	for _, current := range l.paths {
		if now < current.loss.avoidUntil || l.isLossy(current) || !current.liveness.isAlive {
			failingCount++
		}
	}
	return failingCount >= min(len(l.paths), 2) && l.hasTraffic(now)
}

// startDetectionRound returns how many probes to send on a path without a verdict.
func (l *Link) startDetectionRound(now time.Duration, p *path) int {
	switch state := &p.loss; {
	case state.isSuspect():
		return l.spendTestBudget(now, shortRoundSize)
	case state.requestedAt > state.roundStartedAt && now-state.requestedAt < testRequestLifetime:
		p.size.requestProbe(now, true)
		return l.spendTestBudget(now, longRoundSize)
	case state.lastLossAt > state.roundStartedAt && now-state.lastLossAt < retestInterval:
		return l.spendSpeculativeBudget(now, longRoundSize)
	}
	return 0
}

// startRecoveryRound returns how many probes to send on a path with a verdict. Rounds are short and
// rare until one is clean, and then each quadruples the number of clean samples.
func (l *Link) startRecoveryRound(now time.Duration, p *path, actions *Actions) int {
	state, budget := &p.loss, &l.getPools(p).retestBudget
	cleanCount := int(state.cleanRun)
	if state.getEvidence() >= recoveryEvidence/3 {
		cleanCount = maxRoundSize
	}
	roundSize := min(max(3*cleanCount, shortRoundSize), maxRoundSize)
	switch {
	case p.awaitsRound():
		return 0
	case !l.isLossy(p) && cleanCount >= 2*shortRoundSize && !p.carriesExpedited(now):
		return 0 // It is usable, and a single loss still ends that.
	case !l.isLossy(p):
		return l.spendTestBudget(now, max(roundSize/3, shortRoundSize))
	case cleanCount >= longRoundSize:
		budget.refill() // The port's other paths have probably recovered too.
		return l.spendTestBudget(now, roundSize)
	case cleanCount >= shortRoundSize:
		p.size.requestProbe(now, false)
		return budget.spend(now, longRoundSize-cleanCount, retestProbeRate, 2*retestProbeBurst)
	}
	isDue := now >= state.nextRetestAt && now-state.roundStartedAt > retestInterval
	state.nextRetestAt = l.getNextSlot(now, p, retestInterval)
	actions.pollBy(state.nextRetestAt)
	if !isDue {
		return 0
	}
	return budget.spend(now, shortRoundSize, retestProbeRate, retestProbeBurst)
}
