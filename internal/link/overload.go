package link

import "time"

// An overloaded node misses probes, and each missed probe causes a dozen more. Unless they are
// limited, those keep a whole backbone overloaded after the cause has gone (journal/congestion-collapse.md).
const (
	// overloadMemory exceeds the interval at which an edge hears from its standby PoP.
	overloadMemory   = 8 * time.Second
	overloadLateness = 180 * time.Millisecond
	// overloadCheckRate limits the probes per second of one link's checks. On a link without expedited
	// traffic each is charged ordinaryCheckCost times. The burst covers the check of one real failure.
	overloadCheckRate  = 10
	ordinaryCheckCost  = 10
	overloadCheckBurst = 16 * ordinaryCheckCost
)

// isOverloaded reports whether either node has dropped datagrams, or the peer has been overloadLateness late, within overloadMemory.
func (l *Link) isOverloaded(now time.Duration) bool {
	start := max(now-overloadMemory, 0)
	return l.peerOverloadAt > start || l.monitor.hasOverflowedSince(start)
}

// admitCheckProbe reports whether a check may send a probe now, and charges it if so.
func (l *Link) admitCheckProbe(now time.Duration) bool {
	if !l.isOverloaded(now) {
		return true
	}
	cost := ordinaryCheckCost
	if l.hasExpeditedTraffic(now) {
		cost = 1
	}
	return l.checkBudget.spend(now, cost, overloadCheckRate, overloadCheckBurst) > 0
}

// isVerdictWaiting exempts a probe of p from the budget, which a stall just before a real failure may
// have spent. After maxStall a silent peer takes one more probe per path, and a check's rounds are far apart.
func (l *Link) isVerdictWaiting(now time.Duration, p *path) bool {
	return now >= l.lastAckAt+maxStall && l.lacksCheckProbe(p) || l.check.overdue != 0 && now >= l.check.startedAt+maxStall
}

// lacksCheckProbe reports whether p counts as alive and has not been probed since the peer last answered.
func (l *Link) lacksCheckProbe(p *path) bool {
	_, isProbed := p.liveness.findUrgent(l.confirmedAt + time.Microsecond)
	return p.liveness.isAlive && !isProbed
}
