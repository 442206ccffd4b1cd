package capacity

import (
	"sync"
	"time"

	"vasterline.dev/vasterline/internal/link"
	"vasterline.dev/vasterline/internal/wire"
)

const (
	// The base delay is the minimum of the last one to two baseWindows.
	baseWindow = time.Second
	// shorterDelay is the fall of a steady base delay that suggests another fiber.
	shorterDelay = 3 * time.Millisecond
	// backoffDuration is how long allowances bind planned traffic after the port was at its limit.
	backoffDuration = 2 * time.Second
	// idleRetention is how long a port keeps a measurement without the load to test it again.
	idleRetention = 10 * time.Second
)

// inbound is the receiving end of a path or port.
type inbound struct {
	// receivedBytes excludes paddedBytes.
	receivedBytes, paddedBytes uint64
	jitter                     jitterMeter
	overloads                  overloadDetector
}

func (i *inbound) addSample(s *sample) {
	i.receivedBytes += uint64(s.wireBytes - s.paddingBytes)
	i.paddedBytes += uint64(s.paddingBytes)
	i.jitter.addSample(s)
}

type inboundPath struct {
	inbound
	load         loadMeter
	allowanceBps float64
	// tests is indexed by wire.FeedbackSenderTest and wire.FeedbackReceiverTest.
	tests [2]testDetector
	// rawMinima holds the current and the previous baseWindow.
	rawMinima [2]wire.Timestamp
	windowEnd time.Duration
	// queuedAt is when a load test last built a queue on the path itself.
	queuedAt time.Duration
}

type inboundPort struct {
	// mutex also guards the port's inbound paths.
	mutex sync.Mutex
	inbound
	resource
	test                 testDetector
	busyAt, backoffUntil time.Duration
	previous             peerSample
}

type peerSample struct {
	peer                  *Peer
	arrivedAt, queueDelay time.Duration
}

func (p *inboundPath) getBaseDelay() wire.Timestamp {
	return link.MinRawDelay(p.rawMinima[0], p.rawMinima[1])
}

// updateBaseDelay returns the delay above the previous base delay, which may be negative.
func (p *inboundPath) updateBaseDelay(arrivedAt time.Duration, rawDelay wire.Timestamp) (excess time.Duration, isReset bool) {
	excess = rawDelay.Sub(p.getBaseDelay())
	switch {
	case arrivedAt > p.windowEnd+baseWindow || excess.Abs() > time.Second: // An outage or a restart.
		p.rawMinima, p.windowEnd = [2]wire.Timestamp{rawDelay, rawDelay}, arrivedAt+baseWindow
		return 0, true
	case arrivedAt > p.windowEnd:
		p.rawMinima, p.windowEnd = [2]wire.Timestamp{rawDelay, p.rawMinima[0]}, arrivedAt+baseWindow
	default:
		p.rawMinima[0] = link.MinRawDelay(p.rawMinima[0], rawDelay)
	}
	return excess, false
}

// RecordReception measures datagrams from peer, whose padding records had paddingBytes of values.
func (n *Node) RecordReception(peer *Peer, reception *link.Reception, paddingBytes int, sender Sender) {
	header := &reception.Header
	port, received := &n.ports[header.Provider].inbound, &peer.paths[header.Provider]
	s := sample{arrivedAt: reception.ArrivedAt, wireBytes: reception.WireBytes, missingCount: reception.MissingCount}
	if paddingBytes > 0 {
		s.paddingBytes = min(estimateWireBytes(paddingBytes), s.wireBytes)
	}
	feedback := make([]wire.LoadFeedback, 0, 4)

	port.mutex.Lock()
	state := &received.inbound
	wasReduced := state.windowEnd-state.queuedAt < 4*testPeriod
	excess, isReset := state.updateBaseDelay(s.arrivedAt, wire.NewTimestamp(s.arrivedAt)-header.SendTime)
	// A peer that has restarted has forgotten what it had measured.
	if -excess > shorterDelay+8*state.jitter.mean || isReset && wasReduced {
		feedback = append(feedback, port.newFeedback(s.arrivedAt, received, wire.FeedbackBurstRequest, 0))
	}
	s.queueDelay = max(excess, 0)
	s.sharing = port.compareDelay(peer, &s)
	clocks := [2]wire.Timestamp{wire.FeedbackSenderTest: header.SendTime, wire.FeedbackReceiverTest: header.SendTime + state.getBaseDelay()}
	hasChanged := port.measurePort(&s, clocks[wire.FeedbackReceiverTest])

	state.addSample(&s)
	if overload, found := state.overloads.addSample(&s, true); found && !overload.isPortQueue() {
		feedback = append(feedback, port.newFeedback(s.arrivedAt, received, wire.FeedbackOverload, overload.getRate()))
	}
	for kind, clock := range clocks {
		if result, found := state.tests[kind].addSample(&s, clock, state.jitter.mean, state.load.getSustained()); found {
			feedback = append(feedback, port.newTestFeedback(s.arrivedAt, received, wire.FeedbackKind(kind), &result))
		}
	}
	port.mutex.Unlock()

	for _, message := range feedback {
		sender.SendFeedback(peer, message)
	}
	if hasChanged {
		sender.HandleCapacityChange()
	}
}

func (p *inboundPort) newFeedback(now time.Duration, received *path, kind wire.FeedbackKind, rateBps float64) wire.LoadFeedback {
	return wire.LoadFeedback{
		Kind: kind, Provider: received.provider,
		NeedsOvershoot: p.needsOvershoot(now), OvershootPercent: uint8(100 * p.getOvershootBoost()),
		RateKbps: uint32(rateBps / 1e3), RawDelay: received.inbound.getBaseDelay(),
	}
}

// newTestFeedback leaves out a queue at this port. The sender needs the growth in its own test
// regardless, to compare it with that of its other paths.
func (p *inboundPort) newTestFeedback(now time.Duration, received *path, kind wire.FeedbackKind, result *testResult) wire.LoadFeedback {
	feedback := p.newFeedback(now, received, kind, result.getRate())
	feedback.BoundKbps, feedback.EndBytes = uint32(result.boundBps/1e3), uint16(result.endBytes)
	feedback.EndPhaseMicros, feedback.EndDelayMicros = uint32(result.endPhase.Microseconds()), uint32(result.endDelay.Microseconds())
	if kind == wire.FeedbackSenderTest || !result.isPortQueue() {
		feedback.GrowthMicros = int32(result.growth.Microseconds())
	}
	if feedback.HasQueue = result.hasQueue && !result.isPortQueue(); feedback.HasQueue {
		received.inbound.queuedAt = now
	}
	return feedback
}

// compareDelay relies on heartbeats, which bring a datagram from another peer about every 20 ms.
func (p *inboundPort) compareDelay(peer *Peer, s *sample) sharing {
	const maxAge = 100 * time.Millisecond
	previous := p.previous
	if p.previous = (peerSample{peer, s.arrivedAt, s.queueDelay}); previous.peer == peer || s.arrivedAt-previous.arrivedAt > maxAge {
		return sharing{}
	}
	return sharing{s.queueDelay, min(previous.queueDelay, s.queueDelay)}
}

func (p *inboundPort) measurePort(s *sample, clock wire.Timestamp) (hasChanged bool) {
	p.addSample(s)
	if overload, found := p.overloads.addSample(s, false); found && overload.isPortQueue() {
		hasChanged, p.busyAt = p.estimate.recordOverload(overload.getRate()), s.arrivedAt
	}
	result, found := p.test.addSample(s, clock, p.jitter.mean, p.load.getSustained())
	if !found {
		return hasChanged
	}
	if result.isPathQueue() {
		result.growth = 0
	}
	p.recordBound(s.arrivedAt, result.boundBps, result.growth)
	if !result.hasQueue || result.isPortQueue() {
		hasChanged = p.estimate.recordTest(testOutcome{result.getRate(), result.boundBps, result.growth, result.hasQueue}, p.proof.isLimiting(s.arrivedAt)) || hasChanged
	}
	return hasChanged
}

// updateInbound measures the load of one port, and divides what it has left among its loaded paths.
func (n *Node) updateInbound(now, elapsed time.Duration, provider wire.ProviderID, output *actions) {
	port := &n.ports[provider].inbound
	port.mutex.Lock()
	defer port.mutex.Unlock()
	port.updateRates(now, elapsed, port.receivedBytes, port.paddedBytes)
	var loaded []*path
	for _, peer := range n.peers {
		received := &peer.paths[provider]
		if received.inbound.load.update(received.inbound.receivedBytes, elapsed); received.inbound.load.getPeak() > n.getMinLoad(&port.resource) {
			loaded = append(loaded, received)
		}
	}
	capacityBps := port.estimate.getCapacity()
	if port.load.getRate()*maxBoost > capacityBps*recoveryFactor {
		port.busyAt = now
	} else if port.estimate.isReduced() && now-port.busyAt > idleRetention {
		port.estimate.measuredBps, output.hasChanged = 0, true
	}
	if port.isBusy() || port.proof.isLimiting(now) {
		port.divideLimit(now, loaded, output)
	}
}

// getMinLoad returns the load under which a path is left out of a busy port's tests and allowances.
// Such paths are at most a quarter of the port, and on most ports carry only probes.
func (n *Node) getMinLoad(port *resource) float64 {
	return min(minCapacityBps, port.estimate.getCapacity()/float64(len(n.peers))) / 4
}

// divideLimit gives each loaded path an allowance.
func (p *inboundPort) divideLimit(now time.Duration, loaded []*path, output *actions) {
	const bindingFactor, steadyFactor, usedFraction = 0.995, 0.9, 0.8
	limitBps, kind := p.getLimit(now), wire.FeedbackAllowance
	if p.load.getSustained() > limitBps || p.proof.isLimiting(now) || now < p.backoffUntil && p.load.getMean() > limitBps*bindingFactor {
		p.backoffUntil = now + backoffDuration
	}
	getLoad := (*loadMeter).getRate
	if now < p.backoffUntil {
		if kind = wire.FeedbackBackoff; p.hasUnconfirmedLimit(now) {
			kind = wire.FeedbackUnconfirmedBackoff
		}
		if p.load.getSustained() > limitBps*steadyFactor {
			getLoad = (*loadMeter).getMean // It is slower, but has less noise.
		}
	}
	spareBps, loadedBps, limitedCount := limitBps-getLoad(&p.load), 1.0, 0
	isLimited := func(state *inboundPath) bool { return state.load.getRate() > state.allowanceBps*usedFraction }
	for _, received := range loaded {
		if loadedBps += getLoad(&received.inbound.load); isLimited(&received.inbound) {
			limitedCount++
		}
	}
	for _, received := range loaded {
		state := &received.inbound
		switch pathBps := getLoad(&state.load); {
		case kind != wire.FeedbackAllowance && spareBps < 0: // All bulk obeys, so the allowances sum to the limit.
			state.allowanceBps = max(pathBps+spareBps*pathBps/loadedBps, 0)
		case kind != wire.FeedbackAllowance && isLimited(state):
			state.allowanceBps = pathBps + spareBps/float64(limitedCount)
		case spareBps < 0: // Any one path may carry all of the unplanned traffic.
			state.allowanceBps = max(pathBps+spareBps, pathBps*2/3)
		default: // An allowance takes effect an update and a round trip late, so it grows by only half of the spare rate.
			state.allowanceBps = pathBps + spareBps/float64(2*len(loaded))
		}
		output.feedback = append(output.feedback, pendingFeedback{received.peer, p.newFeedback(now, received, kind, state.allowanceBps)})
	}
}
