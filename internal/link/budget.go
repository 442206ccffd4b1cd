package link

import (
	"slices"
	"sync"
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

// Limits on loss probes, as a rate per second and a burst.
const (
	// A PoP's scheduled probes, and extra fill from what they leave: 200 a second at 120 PoPs.
	steadyProbeRate, steadyProbeBurst = 1150, 400
	// A node's sweeps of links without expedited traffic.
	sweepProbeRate, sweepProbeBurst = 300, 12000
	// A node's tests after a single gap. Background loss exhausts this budget, and then costs no more.
	speculativeProbeRate, speculativeProbeBurst = 50, 3000
	// A port's retests of lossy paths, which go on for as long as the loss does.
	retestProbeRate, retestProbeBurst = 190, 200
	// All of a node's tests, as their trains leave. Verdicts refill the other budgets, and rounds on
	// many paths overlap, so without this limit the tests can cause the loss that starts more tests.
	totalProbeRate, totalProbeBurst = 3000, 1000
)

// probeBudget is a token bucket. It is safe for concurrent use, and the zero value is full.
type probeBudget struct {
	mutex sync.Mutex
	// fullAt is when the bucket will be full again.
	fullAt time.Duration
}

// spend returns probeCount, or 0 if the budget is exhausted.
func (b *probeBudget) spend(now time.Duration, probeCount, rate, burst int) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	probeCost := time.Second / time.Duration(rate)
	if b.fullAt-now >= time.Duration(burst)*probeCost {
		return 0
	}
	b.fullAt = max(b.fullAt, now) + time.Duration(probeCount)*probeCost
	return probeCount
}

func (b *probeBudget) refill() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.fullAt = 0
}

// probePriority orders the tests that compete for a node's total budget. Each may use a larger part
// of the burst than the one below, so a lower one gets only the rate that the higher ones leave.
type probePriority int

const (
	// priorityConfirmation is for a path whose samples agree with how it is treated.
	priorityConfirmation probePriority = iota + 1
	// priorityContradiction is for a path whose samples suggest that it is treated wrongly.
	priorityContradiction
	// priorityFirstRound comes before that, because a path's first probes tell the most.
	priorityFirstRound
	// priorityExpedited is for a path that may be losing expedited traffic.
	priorityExpedited
)

// SetProbeAdmission sets a function that reports whether the path on a provider has spare capacity
// for a loss test. Poll calls it.
func (l *Link) SetProbeAdmission(admitsProbes func(time.Duration, wire.ProviderID) bool) {
	l.admitsProbes = admitsProbes
}

// admitTrain reports whether probeCount probes may leave on p now, and charges them if so.
func (l *Link) admitTrain(now time.Duration, p *path, probeCount int) bool {
	priority := p.loss.round.priority
	switch {
	case p.carriesExpedited(now) && !p.loss.isLossy && (p.loss.contrary.lostCount > 0 || p.loss.sweep.isUndecided()):
		priority = priorityExpedited
	case priority < priorityFirstRound && l.hasExpeditedTraffic(now):
		priority++
	}
	// A lossy provider makes all nodes test at once, so those that are short of CPU time test less.
	rate := int(totalProbeRate * toleratedLateness / max(l.monitor.GetLateness(now), toleratedLateness))
	return (l.admitsProbes == nil || l.admitsProbes(now, p.provider)) &&
		l.monitor.totalBudget.spend(now, probeCount, rate, totalProbeBurst*rate/totalProbeRate*int(priority)/int(priorityExpedited)) > 0
}

// getFillCount returns how many probes to add to a path that has sent sentCount datagrams in a
// fillInterval. It doubles fillCount if the budget allows, first for the paths with the least traffic:
// 4% loss in bursts of 4 then causes no gap for 3 s in 0.2% of cases, and otherwise in 5%.
func (l *Link) getFillCount(now time.Duration, sentCount int) int {
	const maxTrainLength = 40
	baseCount, fullCount := max(fillCount-sentCount, 0), min(2*fillCount-sentCount, maxTrainLength)
	if fullCount <= 0 {
		return 0
	}
	return baseCount + l.monitor.steadyBudget.spend(now, fullCount-baseCount, steadyProbeRate, steadyProbeBurst*fullCount/maxTrainLength)
}

// spendSpeculativeBudget reserves half of the burst for links with expedited traffic.
func (l *Link) spendSpeculativeBudget(now time.Duration, probeCount int) int {
	burst := speculativeProbeBurst
	if !l.hasExpeditedTraffic(now) {
		burst /= 2
	}
	return l.monitor.speculativeBudget.spend(now, probeCount, speculativeProbeRate, burst)
}

func (l *Link) hasExpeditedTraffic(now time.Duration) bool {
	return slices.ContainsFunc(l.paths, func(p *path) bool { return now-p.lastExpeditedAt < trafficMemory })
}
