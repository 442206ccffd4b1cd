package link

import (
	"sync"
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

// Limits on loss probes, as a rate per second and a burst.
const (
	// A PoP's scheduled probes, and extra fill from what they leave: 200 a second at 120 PoPs.
	steadyProbeRate, steadyProbeBurst = 1150, 400
	// All of a node's tests. Without this ceiling they can cause the loss that starts more tests.
	testProbeRate, testProbeBurst = 3000, 1000
	// Routine tests go on for as long as any loss does. Each of their probes is charged
	// routineProbeCost times, which leaves them 300 a second.
	routineProbeCost = 10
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

// SetProbeAdmission sets a function that reports whether the path on a provider has spare capacity
// for a loss test. Poll calls it.
func (l *Link) SetProbeAdmission(admitsProbes func(time.Duration, wire.ProviderID) bool) {
	l.admitsProbes = admitsProbes
}

// probePriority orders the tests that compete for a node's budget.
type probePriority struct {
	// A test may use more of the burst than one with a lower risk, which gets only the rate that is left.
	risk      float64
	isRoutine bool
}

func (p probePriority) getTrainCost() int {
	if p.isRoutine {
		return trainLength * routineProbeCost
	}
	return trainLength
}

// getBurstShare returns 0.1 to 0.3 for a routine test, and 0.3 to 1 for any other.
func (p probePriority) getBurstShare() float64 {
	const maxRisk = 8
	rank := min(max(p.risk/maxRisk+1, 0), 2) / 2
	if p.isRoutine {
		return 0.1 + 0.2*rank
	}
	return 0.3 + 0.7*rank
}

// getRetryInterval keeps a hundred waiting tests from polling on every tick.
func (p probePriority) getRetryInterval() time.Duration {
	return 3*Tick + time.Duration(p.getTrainCost())*time.Second/testProbeRate
}

// admitTrain reports whether a train may leave on p now, and charges it if so.
func (l *Link) admitTrain(now time.Duration, p *path, priority probePriority) bool {
	// A lossy provider makes all nodes test at once, so those that are short of CPU time test less.
	rateShare := float64(toleratedLateness) / float64(max(l.monitor.GetSchedulingDelay(now), toleratedLateness))
	return (l.admitsProbes == nil || l.admitsProbes(now, p.provider)) &&
		l.monitor.testBudget.spend(now, priority.getTrainCost(), int(rateShare*testProbeRate), int(rateShare*priority.getBurstShare()*testProbeBurst)) > 0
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
