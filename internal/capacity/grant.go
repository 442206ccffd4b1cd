package capacity

import (
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

// divideInboundPort tells each tested path its share of the port's limit and of its next load test.
func (n *Node) divideInboundPort(now time.Duration, provider wire.ProviderID, output *actions) {
	port := &n.ports[provider].inbound
	shares := n.divideTest(now, provider, &port.resource, func(received *path) *loadMeter { return &received.inbound.load })
	kind := port.divideLimit(now, shares, len(n.peers))
	for _, share := range shares {
		output.addFeedback(share.path, wire.LoadFeedback{
			Kind: kind, PathKbps: toKbps(share.inbound.grantBps), PaddingKbps: toKbps(share.paddingBps), MaxPaddingKbps: toKbps(share.maxPaddingBps),
		})
	}
	if !port.estimate.isReduced() {
		return
	}
	// An idle path that has an estimate of its own is tested too, and must not overflow a reduced port. Nor
	// must the flows that move to an idle link of a shared one.
	spareKbps := toKbps(max(port.getCapacity()-port.load.getRate(), 0) / 2)
	idleGrant := wire.LoadFeedback{Kind: wire.FeedbackGrant, PathKbps: spareKbps, MaxPaddingKbps: spareKbps}
	if port.isDivided(now) {
		idleGrant = wire.LoadFeedback{Kind: kind, PathKbps: toKbps(max(port.getLimit(now)-port.load.getPeak(), 0) / 8), MaxPaddingKbps: spareKbps / 2}
	}
	for _, peer := range n.peers {
		received := &peer.paths[provider]
		if (received.inbound.wasTested || port.isDivided(now)) && !slices.ContainsFunc(shares, func(share testShare) bool { return share.path == received }) {
			output.addFeedback(received, idleGrant)
		}
	}
}

// isAtLimit allows for the errors of the shares on a shared port.
func (p *inboundPort) isAtLimit(now time.Duration) bool {
	bindingFactor := 0.995
	if p.hasForeignLoad() {
		bindingFactor = 0.975
	}
	return p.load.getMean() > p.getLimit(now)*bindingFactor
}

// divideLimit gives each loaded path a rate grant.
func (p *inboundPort) divideLimit(now time.Duration, loaded []testShare, linkCount int) wire.FeedbackKind {
	const usedFraction, maxProbeFraction = 0.8, 0.15
	kind := wire.FeedbackGrant
	if now < p.backoffUntil {
		kind = wire.FeedbackBackoff
	}
	spareBps, loadedBps, limitedCount := p.getOwnLimit(now)-p.ownLoad.getRate(), 1.0, 0
	if p.estimate.isDeepCut() && p.hasForeignLoad() { // All links of all members may carry a full-size probe in the same second.
		spareBps -= min(float64(8*wire.UnderlayMTU*linkCount), p.getOwnLimit(now)*maxProbeFraction)
	}
	isLimited := func(state *inboundPath) bool { return state.load.getRate() > state.grantBps*usedFraction }
	for _, received := range loaded {
		if loadedBps += received.inbound.load.getRate(); isLimited(&received.inbound) {
			limitedCount++
		}
	}
	for _, received := range loaded {
		state := &received.inbound
		switch pathBps := state.load.getRate(); {
		case kind != wire.FeedbackGrant && spareBps < 0: // All bulk obeys, so the rate grants sum to the limit.
			state.grantBps = max(pathBps+spareBps*pathBps/loadedBps, 0)
		case kind != wire.FeedbackGrant && isLimited(state):
			state.grantBps = pathBps + spareBps/float64(limitedCount)
		case spareBps < 0: // Any one path may carry all of the unplanned traffic.
			state.grantBps = max(pathBps+spareBps, pathBps*2/3)
		default: // A rate grant takes effect an update and a round trip late, so it grows by only half of the spare rate.
			state.grantBps = pathBps + spareBps/float64(2*len(loaded))
		}
	}
	return kind
}
