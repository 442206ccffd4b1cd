package link

import (
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

const (
	// A test sends 1,000 probes a second, or 3,000 on a path with expedited traffic, in trains that
	// cost one system call each.
	idleTrainLength, idleTrainInterval           = 20, 20 * time.Millisecond
	expeditedTrainLength, expeditedTrainInterval = 30, 10 * time.Millisecond
	// At 4% loss, a short round has a gap with a probability of 91%, and a long one with 95% even
	// if the loss comes in bursts of 4.
	shortRoundSize = 60
	longRoundSize  = 300
	maxRoundSize   = 600
	retestInterval = 500 * time.Millisecond
	// From retestConfidence that a path has recovered, its retests need no budget of their own.
	retestConfidence = 3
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
	isIncumbent bool
	// siblingLossAt is when traffic was last about to leave another path of the link.
	siblingLossAt, candidateRoundAt           time.Duration
	round                                     probeRound
	roundStartedAt, lastTrainAt, nextRetestAt time.Duration
}

// probeRound holds probes that have not left yet.
type probeRound struct {
	probeCount int
	priority   probePriority
}

// awaitsRound reports whether the last probes are still unacknowledged.
func (p *path) awaitsRound() bool { return p.confirmedAt < p.loss.lastTrainAt-Tick }

func (l *Link) hasTraffic(now time.Duration) bool { return now-l.lastTrafficAt < trafficMemory }

func (l *Link) planLossTest(now time.Duration, current *path, actions *Actions) {
	state := &current.loss
	if !l.delivers(current) || !l.isTestAllowed(now) {
		state.round = probeRound{}
		return
	}
	if state.round.probeCount <= 0 {
		if state.round = l.startRound(now, current, actions); state.round.probeCount == 0 {
			return
		}
		state.roundStartedAt = now
	}
	trainLength, interval := idleTrainLength, idleTrainInterval
	if current.carriesExpedited(now) && !state.isLossy && !state.sweep.isPending {
		trainLength, interval = expeditedTrainLength, expeditedTrainInterval
	}
	if actions.isDue(now, state.lastTrainAt, interval) && l.admitTrain(now, current, trainLength) {
		state.lastTrainAt = now
		train := &actions.LossTrains[current.provider]
		train.DatagramCount, train.Request = trainLength, wire.AckNormal
		if state.round.probeCount -= trainLength; state.round.probeCount <= 0 {
			train.Request = wire.AckFast // An immediate acknowledgement would lack the train's own gaps.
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

// startRound returns no probes if the path needs none, or if their budget is exhausted.
func (l *Link) startRound(now time.Duration, p *path, actions *Actions) probeRound {
	switch state := &p.loss; {
	case state.isLossy:
		return l.startRecoveryRound(now, p, actions)
	case state.sweep.isUndecided() || l.isLossy(p) || state.sweep.isPending && p.carriesExpedited(now) && !state.isSuspect():
		return l.startSweepRound(now, p)
	case state.isSuspect() && p.carriesExpedited(now):
		return probeRound{2 * shortRoundSize, priorityExpedited}
	case state.isSuspect() || state.contrary.lostCount > 0 && l.hasLossIncident(now):
		if !p.awaitsRound() { // If this round is clean, it just cancels the excess.
			return probeRound{min(int(state.contrary.getExcess()/lossThreshold)+idleTrainLength, longRoundSize), priorityContradiction}
		}
	case now-state.candidateRoundAt > testRequestLifetime && state.scope == wire.LossOnFewPaths && l.isCandidate(now, p):
		state.candidateRoundAt = now
		p.size.requestProbe(now, true)
		if !l.hasLossIncident(now) {
			return probeRound{longRoundSize, priorityExpedited} // The verdict on a sibling waits for it.
		}
		return probeRound{longRoundSize, priorityContradiction}
	case state.requestedAt > state.roundStartedAt && now-state.requestedAt < testRequestLifetime:
		p.size.requestProbe(now, true)
		return probeRound{shortRoundSize, priorityFirstRound}
	case state.lastLossAt > state.roundStartedAt && now-state.lastLossAt < retestInterval:
		return probeRound{l.spendSpeculativeBudget(now, longRoundSize), priorityFirstRound}
	}
	return probeRound{}
}

// isCandidate reports whether loss elsewhere is about to move expedited traffic to p, or just has.
func (l *Link) isCandidate(now time.Duration, p *path) bool {
	return now-p.loss.siblingLossAt < retestInterval && l.hasExpeditedTraffic(now) ||
		now-p.expeditedSince < retestInterval && l.hasLossIncident(now)
}

// startSweepRound triples the samples of a path whose pool is lossy.
func (l *Link) startSweepRound(now time.Duration, p *path) probeRound {
	if p.awaitsRound() {
		return probeRound{}
	}
	samples := p.loss.sweep.samples
	round := probeRound{min(max(2*int(samples.sentCount), 2*idleTrainLength), longRoundSize), priorityConfirmation}
	switch hasLoss := samples.getExcess() > 0; {
	case !hasLoss && samples.sentCount < idleTrainLength:
		if p.loss.scope != wire.LossOnAllPaths {
			round.priority = priorityFirstRound
		}
	case hasLoss != l.isLossy(p):
		round.priority = priorityContradiction
	}
	if !l.hasExpeditedTraffic(now) {
		round.probeCount = l.monitor.sweepBudget.spend(now, round.probeCount, sweepProbeRate, sweepProbeBurst*int(round.priority)/int(priorityFirstRound))
	}
	return round
}

// startRecoveryRound retests a path with a verdict. Rounds are short and rare until one is clean, and
// then each triples the clean samples.
func (l *Link) startRecoveryRound(now time.Duration, p *path, actions *Actions) probeRound {
	state, budget := &p.loss, &l.getPools(p).retestBudget
	switch roundSize := 2 * int(state.contrary.sentCount); {
	case p.awaitsRound():
		return probeRound{}
	case state.getConfidence() >= retestConfidence:
		budget.refill() // The port's other paths have probably recovered too.
		return probeRound{min(roundSize, maxRoundSize), priorityContradiction}
	case l.hasExpeditedTraffic(now) && !state.isConfirmed():
		return probeRound{longRoundSize, priorityConfirmation} // The verdict may be wrong, and calls may need the path.
	case state.cleanRun >= shortRoundSize || state.getConfidence() >= 1:
		p.size.requestProbe(now, false)
		return probeRound{budget.spend(now, min(2*roundSize, longRoundSize), retestProbeRate, 2*retestProbeBurst), priorityConfirmation}
	}
	isDue := now >= state.nextRetestAt && now-state.roundStartedAt > retestInterval
	state.nextRetestAt = l.getNextSlot(now, p, retestInterval)
	actions.pollBy(state.nextRetestAt)
	if !isDue {
		return probeRound{}
	}
	return probeRound{budget.spend(now, shortRoundSize, retestProbeRate, retestProbeBurst), priorityConfirmation}
}
