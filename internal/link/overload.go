package link

import "time"

// A node whose sockets overflow misses probes, and each missed probe causes a dozen more. Unless they are
// limited, those keep a whole backbone overloaded after the cause has gone (journal/overload.md).
const (
	overflowMemory = 5 * time.Second
	// overflowCheckRate limits the probes per second of one link's checks. On a link without expedited
	// traffic each is charged ordinaryCheckCost times. The burst covers the check of one real failure.
	overflowCheckRate  = 10
	ordinaryCheckCost  = 10
	overflowCheckBurst = 16 * ordinaryCheckCost
)

// isOverflowing reports whether either node has dropped datagrams within overflowMemory.
func (l *Link) isOverflowing(now time.Duration) bool {
	start := max(now-overflowMemory, 0)
	return l.peerOverflowAt > start || l.monitor.hasOverflowedSince(start)
}

// admitCheckProbe reports whether a check may send a probe now, and charges it if so.
func (l *Link) admitCheckProbe(now time.Duration) bool {
	if !l.isOverflowing(now) {
		return true
	}
	cost := ordinaryCheckCost
	if l.hasExpeditedTraffic(now) {
		cost = 1
	}
	return l.checkBudget.spend(now, cost, overflowCheckRate, overflowCheckBurst) > 0
}
