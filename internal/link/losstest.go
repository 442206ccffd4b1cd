package link

import (
	"time"

	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/wire"
)

const (
	// A train costs one system call. One path can use the whole budget.
	trainLength, trainInterval = 20, Tick / 2
	// callRisk is the logarithm of how much more an error costs on a path with calls.
	callRisk = 4
	// trafficMemory is how long a link counts as in use after its last traffic.
	trafficMemory = time.Minute
)

// Thresholds on the log odds that a path is lossy.
const (
	// A suspect path without calls is tested down to negligibleLogOdds: under doubtLogOdds as routine, unless it has a hint.
	negligibleLogOdds, doubtLogOdds = -4, -2
	// A lossy path is tested under retestLogOdds, to which it decays in 300 ms: above recoveringLogOdds as routine.
	retestLogOdds, recoveringLogOdds = 6, 1.5
)

// lossTest adds probes to an outbound path whose own datagrams are too few for a verdict.
type lossTest struct {
	lossVerdict
	rate     float64
	linkHint wire.LossHint
	// avoidUntil is set on access links, where changing provider is cheaper than a test.
	avoidUntil time.Duration
	// inFlightCount probes are unacknowledged.
	inFlightCount           float64
	linkHintAt, lastTrainAt time.Duration
	// backgroundLossAt is when this path last set Monitor.backgroundLossAt.
	backgroundLossAt time.Duration
}

func (l *Link) hasTraffic(now time.Duration) bool { return now-l.lastTrafficAt < trafficMemory }

// mayLoseCalls is also true between the packets of a slow flow.
func (p *path) mayLoseCalls(now time.Duration) bool {
	return !p.loss.isLossy && now-p.lastExpeditedAt < time.Second
}

func (l *Link) planLossTest(now time.Duration, current *path, actions *Actions) {
	state := &current.loss
	if !state.isLossy && !state.isSuspect || !l.delivers(current) || !l.isTestAllowed(now) {
		return
	}
	switch priority, needsProbes := l.getTestPriority(now, current); {
	case !needsProbes:
	case now < state.lastTrainAt+trainInterval:
		actions.pollBy(state.lastTrainAt + trainInterval)
	case !l.admitTrain(now, current, priority):
		actions.pollBy(now + priority.getRetryInterval())
	default:
		actions.pollBy(now + trainInterval)
		state.lastTrainAt = now
		state.inFlightCount += trainLength
		train := &actions.LossTrains[current.provider]
		train.DatagramCount, train.Request = max(train.DatagramCount, trainLength), wire.AckFast
	}
}

// getTestPriority ranks p by the odds that its verdict is wrong, and by what that would cost. It needs no
// more probes once those in flight would settle the question by arriving.
func (l *Link) getTestPriority(now time.Duration, p *path) (priority probePriority, needsProbes bool) {
	state := &p.loss
	projectedLogOdds := state.filter.projectLogOdds(state.inFlightCount)
	isProbablyClean := state.logOdds < doubtLogOdds && state.hints == lossHints{}
	switch {
	case state.isUnconfirmed:
		return probePriority{risk: projectedLogOdds}, projectedLogOdds > state.logOdds-hintLogOdds
	case state.isLossy: // Each clean round trip doubles the distance from retestLogOdds.
		return probePriority{-state.logOdds, state.logOdds > recoveringLogOdds}, projectedLogOdds > max(2*state.logOdds-retestLogOdds, cleanLogOdds-1)
	case p.mayLoseCalls(now):
		// Otherwise background loss on many paths with calls would hold the node at its ceiling.
		backgroundAt := l.monitor.backgroundLossAt.load()
		hasBackgroundElsewhere := now-backgroundAt < lossMemory && backgroundAt != state.backgroundLossAt
		return probePriority{projectedLogOdds + callRisk, isProbablyClean && hasBackgroundElsewhere}, projectedLogOdds > cleanLogOdds
	}
	return probePriority{projectedLogOdds, isProbablyClean}, projectedLogOdds > negligibleLogOdds
}

// isTestAllowed keeps the thousands of access links of a lossy provider from all testing it. They
// change provider on a suspicion, and test only when several lose and the PoP is in question.
func (l *Link) isTestAllowed(now time.Duration) bool {
	if l.profile.Backbone || l.selection.State() == health.Lossy {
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
