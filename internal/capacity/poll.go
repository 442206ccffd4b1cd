package capacity

import (
	"math"
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/route"
	"vasterline.dev/vasterline/internal/wire"
)

const (
	updateInterval  = 250 * time.Millisecond
	paddingInterval = 2 * time.Millisecond
	// maxCatchUp bounds the burst after a late poll.
	maxCatchUp = 8 * time.Millisecond

	// testBoost takes a fully planned link to its capacity, so a test of a healthy one builds no queue.
	testBoost = 1 / route.TargetUtilization
	// overshootFactor times a capacity that is reduced or unproven is sent to measure it, but at
	// most maxBoost times the load.
	overshootFactor = 1.13
	maxBoost        = 1.7

	// A burst tests a path that has become faster, before traffic moves to it. A trickle follows
	// until burstLifetime, so that the receiver sees the queue end.
	burstDuration = 25 * time.Millisecond
	burstLifetime = 120 * time.Millisecond
	burstInterval = time.Second
	maxBurstBps   = 1e9
)

// estimateWireBytes adds the headers of the datagrams that byteCount of padding fills.
func estimateWireBytes(byteCount int) int {
	const overhead = wire.DatagramOverhead + 2*wire.RecordHeaderSize
	return byteCount + overhead*(1+byteCount/wire.UnderlayMTU)
}

// padder paces the padding of one test.
type padder struct {
	// rateBps is for the next test, and usedBps was that of the last one.
	rateBps, usedBps float64
	// sentUntil is the time up to which padding has been sent.
	sentUntil time.Duration
}

// takeBytes returns the wire bytes that are due, in a test that has run for phase out of duration.
func (p *padder) takeBytes(now, phase, duration time.Duration) int {
	if phase >= duration || p.sentUntil > now || p.rateBps == 0 {
		return 0
	}
	const minChunkBits = 8 * 300 // Less would be mostly headers.
	step := min(max(time.Duration(minChunkBits/p.rateBps*float64(time.Second)), paddingInterval), maxCatchUp)
	start, end := max(p.sentUntil, now-min(phase, maxCatchUp)), now+min(step, duration-phase)
	p.sentUntil, p.usedBps = end, p.rateBps
	return int(p.rateBps / 8 * (end - start).Seconds())
}

// actions holds the calls to a Sender that wait for the mutex to be released.
type actions struct {
	feedback   []pendingFeedback
	padding    []pendingPadding
	hasChanged bool
}

type pendingFeedback struct {
	peer *Peer
	wire.LoadFeedback
}

type pendingPadding struct {
	*path
	byteCount int
}

// Poll measures loads and runs the load tests. It returns the time by which it must be called again.
func (n *Node) Poll(now time.Duration, sender Sender) time.Duration {
	if nextPollAt := time.Duration(n.nextPollAt.Load()); now < nextPollAt {
		return nextPollAt
	}
	var output actions
	nextPollAt := n.runTimers(now, &output)
	for _, message := range output.feedback {
		sender.SendFeedback(message.peer, message.LoadFeedback)
	}
	for _, padding := range output.padding {
		padding.outbound.paddingBytes.Add(int64(estimateWireBytes(padding.byteCount)))
		sender.SendPadding(padding.peer, padding.provider, padding.byteCount)
	}
	if output.hasChanged {
		sender.HandleCapacityChange()
	}
	return nextPollAt
}

func (n *Node) runTimers(now time.Duration, output *actions) (nextPollAt time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if elapsed := now - n.updatedAt; elapsed >= updateInterval {
		n.updatedAt, n.testedPaths = now, n.testedPaths[:0]
		for provider := range wire.ProviderID(wire.MaxProviders) {
			if n.ports[provider].outbound.estimate.declaredBps > 0 {
				n.updateInbound(now, elapsed, provider, output)
				n.updateOutbound(now, elapsed, provider, output)
			}
		}
	}
	nextPollAt = n.updatedAt + updateInterval
	for _, tested := range n.testedPaths {
		nextPollAt = min(nextPollAt, tested.planPadding(now, output))
	}
	n.nextPollAt.Store(int64(nextPollAt))
	return nextPollAt
}

// updateOutbound measures the load of one port and its paths, and sets the rates of their tests.
func (n *Node) updateOutbound(now, elapsed time.Duration, provider wire.ProviderID, output *actions) {
	port := &n.ports[provider].outbound
	port.updateLoad(now, elapsed)
	if getTestPhase(wire.NewTimestamp(now)) > feedbackTime {
		output.hasChanged = n.evaluateSenderTest(now, provider) || output.hasChanged
	}
	boost, targetBps, minTestedBps := testBoost, port.estimate.getCapacity(), minCapacityBps
	if port.needsOvershoot(now) {
		boost, targetBps = maxBoost, targetBps*overshootFactor
	}
	if port.isBusy() {
		minTestedBps = n.getMinLoad(&port.resource)
	}
	portSpareBps := max(targetBps-port.load.getRate(), 0)
	// One unloaded path joins the test. If it sees a queue too, the queue is at the port.
	witnessBps := 0.0
	if (port.load.getRate() > 4*minCapacityBps || port.estimate.isReduced()) && slices.ContainsFunc(n.peers, func(peer *Peer) bool {
		return peer.paths[provider].outbound.load.getRate() <= minCapacityBps
	}) {
		witnessBps = 1.4 * minCapacityBps // It must exceed minCapacityBps behind a queue too.
		portSpareBps = max(portSpareBps-witnessBps, 0)
	}
	// Paths with spare capacity add extraBps to the test of a reduced port.
	extraBps := port.estimate.measuredBps*overshootFactor - min(port.load.getRate()*boost, targetBps)
	for index := range n.peers {
		sent := &n.peers[(index+int(now/testPeriod))%len(n.peers)].paths[provider] // Rotate past dead peers.
		state := &sent.outbound
		state.updateLoad(now, elapsed)
		loadBps := state.load.getRate()
		spareBps := max(state.estimate.getCapacity()-loadBps, 0)
		senderBps, receiverBps := 0.0, state.computeReceiverTestRate(now, port)
		if loadBps <= minCapacityBps && witnessBps > 0 && spareBps > witnessBps {
			senderBps, witnessBps = witnessBps, 0
		} else if loadBps > minTestedBps {
			senderBps = min(loadBps*(boost-1), spareBps, portSpareBps*loadBps/port.load.getRate(), state.getMaxPadding(now))
		}
		if addedBps := min(extraBps, min(spareBps, state.getMaxPadding(now))-senderBps); addedBps > 0 {
			senderBps, extraBps = senderBps+addedBps, extraBps-addedBps
		}
		state.tests[wire.FeedbackSenderTest].rateBps, state.tests[wire.FeedbackReceiverTest].rateBps = senderBps, receiverBps
		if now-state.feedbackAt > 3*testPeriod { // The receiver's clock is unknown until it answers a test.
			state.rawDelay, state.tests[wire.FeedbackReceiverTest].rateBps = 0, max(receiverBps-senderBps, 0)
		}
		if senderBps > 0 || receiverBps > 0 || now-state.burstAt < burstLifetime {
			n.testedPaths = append(n.testedPaths, sent)
		}
	}
}

// getMaxPadding keeps a test of this end of the path from overflowing the queue of the receiver's port.
func (p *outboundPath) getMaxPadding(now time.Duration) float64 {
	if !p.hasAllowance(now) && !p.needsPortOvershoot {
		return math.MaxFloat64
	}
	return p.load.getRate() * (max(p.portOvershootBoost, testBoost) - 1)
}

// computeReceiverTestRate returns the padding of the test of the receiver's port. Small paths take
// part while that port is busy, because together they may be most of its load.
func (p *outboundPath) computeReceiverTestRate(now time.Duration, port *outboundPort) float64 {
	loadBps, targetBps, portBps := p.load.getRate(), 0.0, port.estimate.getCapacity()
	switch {
	case p.estimate.isReduced():
		targetBps, portBps = p.estimate.measuredBps*overshootFactor, portBps*overshootFactor
		targetBps = min(targetBps, loadBps+p.getMaxPadding(now))
	case loadBps <= minCapacityBps && !p.hasAllowance(now):
	case p.proof.needsOvershoot(now):
		targetBps, portBps = loadBps*min(p.getOvershootBoost(), p.portOvershootBoost), portBps*overshootFactor
	case p.needsPortOvershoot:
		targetBps, portBps = min(loadBps*p.portOvershootBoost, p.estimate.declaredBps), portBps*overshootFactor
	default:
		targetBps = min(loadBps*testBoost, p.estimate.declaredBps)
	}
	return max(min(targetBps-loadBps, portBps-port.load.getRate()), 0)
}

// startBurst is rate-limited, because a provider may shorten thousands of paths at once.
func (n *Node) startBurst(now time.Duration, sent *path) {
	if now-n.lastBurstAt < burstInterval {
		return
	}
	state, port := &sent.outbound, &n.ports[sent.provider].outbound
	n.lastBurstAt, state.burstAt = now, now
	state.burst.rateBps = max(min(state.estimate.getCapacity()*route.TargetUtilization-state.load.getRate(),
		port.estimate.getCapacity()*route.TargetUtilization-port.load.getRate(), maxBurstBps), 0)
	if state.hasAllowance(now) && state.allowanceBps-state.load.getRate() < state.burst.rateBps/8 { // The peer's port is full.
		state.burst.rateBps = 0
	}
	if !slices.Contains(n.testedPaths, sent) {
		n.testedPaths = append(n.testedPaths, sent)
	}
	n.nextPollAt.Store(int64(now))
}

// planPadding returns when the path next needs padding.
func (p *path) planPadding(now time.Duration, output *actions) (nextPollAt time.Duration) {
	state, clock := &p.outbound, wire.NewTimestamp(now)
	wireBytes, rateBps, delay := 0, 0.0, testPeriod
	for kind, testClock := range [2]wire.Timestamp{wire.FeedbackSenderTest: clock, wire.FeedbackReceiverTest: clock + state.rawDelay} {
		test, phase := &state.tests[kind], getTestPhase(testClock)
		switch {
		case test.rateBps == 0:
		case phase < testDuration:
			// Two tests that coincide must not add up to an overload.
			if byteCount := test.takeBytes(now, phase, testDuration); test.rateBps > rateBps {
				wireBytes, rateBps, delay = byteCount, test.rateBps, paddingInterval
			}
		default:
			delay = min(delay, testPeriod-phase)
		}
	}
	if age := now - state.burstAt; age < burstLifetime {
		wireBytes, delay = wireBytes+max(state.burst.takeBytes(now, age, burstDuration), 1), paddingInterval
	}
	if wireBytes > 0 {
		output.padding = append(output.padding, pendingPadding{p, max(2*wireBytes-estimateWireBytes(wireBytes), 1)})
	}
	return now + max(delay, paddingInterval)
}
