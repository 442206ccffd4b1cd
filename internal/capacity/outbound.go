package capacity

import (
	"sync/atomic"
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

const (
	allowanceLifetime = 2 * time.Second
	// feedbackTime is how long feedback about one event takes to arrive from the farthest peer.
	feedbackTime = 450 * time.Millisecond
	// fullUtilization is the load from which the sender's port explains a queue on its paths.
	fullUtilization = 0.93
)

type outboundPath struct {
	outbound
	// paddingBytes have been handed to the Sender and not yet seen by RecordSend.
	paddingBytes atomic.Int64
	allowance    guard
	allowanceEnd atomic.Int64
	mustBackOff  atomic.Bool

	// These are from the latest feedback, which came at feedbackAt.
	allowanceBps       float64
	feedbackAt         time.Duration
	rawDelay           wire.Timestamp
	needsPortOvershoot bool
	portOvershootBoost float64

	// tests is indexed by wire.FeedbackSenderTest and wire.FeedbackReceiverTest.
	tests   [2]padder
	burst   padder
	burstAt time.Duration
	// senderTest is the result of the last test, until the results of all paths are judged together.
	senderTest  wire.LoadFeedback
	overloadBps float64
	overloadAt  time.Duration
}

type outboundPort struct {
	outbound
	sendLog sendLog
	// isConfirmed is set once a load test has agreed with a reduced estimate.
	isConfirmed bool
}

func (p *outboundPath) hasAllowance(now time.Duration) bool {
	return now < time.Duration(p.allowanceEnd.Load())
}

func (o *outbound) isFullAt(rateBps float64) bool {
	return rateBps > o.estimate.getCapacity()*fullUtilization
}

// HandleFeedback processes a record from peer. Poll must follow.
func (n *Node) HandleFeedback(now time.Duration, peer *Peer, feedback wire.LoadFeedback, sender Sender) {
	if n.applyFeedback(now, &peer.paths[feedback.Provider], feedback) {
		sender.HandleCapacityChange()
	}
}

func (n *Node) applyFeedback(now time.Duration, sent *path, feedback wire.LoadFeedback) (hasChanged bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	state, port, rateBps := &sent.outbound, &n.ports[sent.provider].outbound, float64(feedback.RateKbps)*1e3
	state.feedbackAt, state.rawDelay = now, feedback.RawDelay
	state.needsPortOvershoot, state.portOvershootBoost = feedback.NeedsOvershoot, float64(feedback.OvershootPercent)/100
	switch feedback.Kind {
	case wire.FeedbackAllowance, wire.FeedbackBackoff, wire.FeedbackUnconfirmedBackoff:
		state.allowance.isUnconfirmed.Store(feedback.Kind == wire.FeedbackUnconfirmedBackoff)
		if isBackoff := feedback.Kind != wire.FeedbackAllowance; !state.mustBackOff.Swap(isBackoff) && isBackoff {
			state.allowance.Reset() // Planned traffic was free to exceed it.
		}
		state.allowanceBps = rateBps
		state.allowance.SetRate(rateBps)
		state.allowance.LimitBacklog(now, state.allowance.getMaxBacklog()) // A tiny allowance leaves seconds of it.
		state.allowanceEnd.Store(int64(now + allowanceLifetime))
	case wire.FeedbackBurstRequest:
		n.startBurst(now, sent)
	case wire.FeedbackSenderTest:
		state.senderTest = feedback
	case wire.FeedbackReceiverTest:
		test, boundBps := &state.tests[feedback.Kind], float64(feedback.BoundKbps)*1e3
		growth := time.Duration(feedback.GrowthMicros) * time.Microsecond
		state.recordBound(now, boundBps, growth)
		if !feedback.HasQueue || !port.isFullAt(port.load.getRate()+test.rateBps) {
			hasChanged = state.estimate.recordTest(testOutcome{rateBps, boundBps, growth, feedback.HasQueue}, state.proof.isLimiting(now))
		}
	case wire.FeedbackOverload:
		// Without load of its own, the path has only seen the queue of another.
		hasLoad := state.load.getPeak() > minCapacityBps || rateBps > 2*minCapacityBps || now-state.burstAt < time.Second
		if hasLoad && !port.isFullAt(port.load.getPeak()) {
			state.overloadBps, state.overloadAt = rateBps, now
			hasChanged = state.estimate.recordOverload(rateBps)
			hasChanged = n.checkPortOverload(now, sent.provider) || hasChanged
		}
	}
	state.updateGuard(now)
	port.updateGuard(now)
	return hasChanged
}

// checkPortOverload blames the port if most of its load was overloaded at once, on several paths.
// The paths keep their estimates too. Load tests then clear whichever is wrong.
func (n *Node) checkPortOverload(now time.Duration, provider wire.ProviderID) (hasChanged bool) {
	port := &n.ports[provider].outbound
	pathCount, sentBps, deliveredBps := 0, 0.0, 0.0
	for _, peer := range n.peers {
		if state := &peer.paths[provider].outbound; now-state.overloadAt < feedbackTime {
			pathCount++
			sentBps += max(state.load.getPeak(), state.overloadBps)
			deliveredBps += state.overloadBps
		}
	}
	portBps := max(port.load.getPeak(), sentBps)
	return pathCount > 1 && sentBps > portBps/2 && port.estimate.recordOverload(portBps*deliveredBps/sentBps)
}

// portTestResult combines the results of all paths in the test of an outbound port. Its growth is their mean.
type portTestResult struct {
	testOutcome
	pathCount int
	// isShared is set if the other paths saw much of the delay growth of the worst one.
	isShared bool
}

func (n *Node) takeSenderTest(provider wire.ProviderID) (sum portTestResult) {
	var growthSum, maxGrowth time.Duration
	port, unansweredBps := &n.ports[provider].outbound, 0.0
	for _, peer := range n.peers {
		state := &peer.paths[provider].outbound
		result, paddingBps := state.senderTest, state.tests[wire.FeedbackSenderTest].usedBps
		state.senderTest, state.tests[wire.FeedbackSenderTest].usedBps = wire.LoadFeedback{}, 0
		if result.RateKbps == 0 {
			sum.rateBps += state.load.getRate()
			if paddingBps > minCapacityBps { // That much gets a result unless the path is down.
				unansweredBps += paddingBps
			} else {
				sum.rateBps += paddingBps
			}
			continue
		}
		sum.pathCount++
		sum.rateBps += float64(result.RateKbps) * 1e3
		sum.boundBps = max(sum.boundBps, port.sendLog.computeBound(&result))
		sum.hasQueue = sum.hasQueue || result.HasQueue
		growth := time.Duration(result.GrowthMicros) * time.Microsecond
		growthSum, maxGrowth = growthSum+growth, max(maxGrowth, growth)
	}
	if port.sendLog.reset(); sum.boundBps == 0 { // No result came before the log was reset.
		return portTestResult{}
	}
	// The log includes bytes that were lost. The sum of the paths' rates does not, but is less exact.
	const rateTolerance = 1.1
	sum.boundBps = min(max(sum.boundBps-unansweredBps, port.load.getSustained()), sum.rateBps*rateTolerance)
	sum.growth = growthSum / time.Duration(sum.pathCount)
	// The mean of several paths has less noise than any one of them.
	sum.hasQueue = sum.hasQueue || sum.pathCount > 2 && sum.growth > 2*minDelayGrowth
	sum.isShared = sum.pathCount > 1 && 5*(growthSum-maxGrowth) > 2*maxGrowth*time.Duration(sum.pathCount-1)
	return sum
}

// evaluateSenderTest attributes the queues of the test in which all paths of a port were padded at once.
func (n *Node) evaluateSenderTest(now time.Duration, provider wire.ProviderID) (hasChanged bool) {
	port, sum := &n.ports[provider].outbound, n.takeSenderTest(provider)
	if sum.pathCount == 0 {
		return false
	}
	if !sum.isShared && (sum.pathCount > 1 || len(n.peers) == 1) { // The path's own proof covers it.
		sum.growth = 0
	}
	port.recordBound(now, sum.boundBps, sum.growth)
	isPortQueue := sum.hasQueue && sum.isShared
	if isPortQueue || !sum.hasQueue {
		hasChanged = port.estimate.recordTest(sum.testOutcome, port.proof.isLimiting(now))
	}
	port.updateGuard(now)
	wasConfirmed := port.isConfirmed
	if port.isConfirmed = port.estimate.isReduced() && (wasConfirmed || isPortQueue); wasConfirmed || !port.isConfirmed {
		return hasChanged
	}
	for _, peer := range n.peers { // The port's queue may have been blamed on its paths.
		pathEstimate := &peer.paths[provider].outbound.estimate
		*pathEstimate = estimate{declaredBps: pathEstimate.declaredBps}
	}
	return true
}
