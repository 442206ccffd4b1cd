package link

import (
	"time"

	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/wire"
)

const (
	// Tick is the resolution that a caller's timer needs. Deadlines that are rounded up to it
	// share wake-ups, which cost more than datagrams.
	Tick = 5 * time.Millisecond

	heartbeatInterval = 20 * time.Millisecond
	// A PoP that has sent no expedited traffic for expeditedMemory only needs to tell the controller.
	slowHeartbeatInterval = 100 * time.Millisecond
	expeditedMemory       = 10 * time.Second
	// pauseInterval keeps fast detection going through the pauses of expedited traffic.
	pauseInterval = 35 * time.Millisecond
	// A backbone path with a call is topped up to 100 datagrams a second, the rate at which 3% loss
	// shows within a second. A train of them costs the kernel as much as one.
	fillInterval = 250 * time.Millisecond
	fillCount    = 25
	// On a link with a round trip over witnessRoundTrip, the sender of expedited traffic also probes a
	// second provider. Either verdict then has its evidence one round trip sooner than from a check.
	witnessRoundTrip = 80 * time.Millisecond
	witnessInterval  = 40 * time.Millisecond
	// expeditedLinger is how long a path counts as carrying expedited traffic after a packet.
	expeditedLinger = 250 * time.Millisecond
	// downProbeInterval is the longest time between scheduled probes of a path that is down.
	downProbeInterval = time.Second
)

// Probe describes datagrams without customer traffic that are due on one provider.
type Probe struct {
	DatagramCount int
	Request       wire.AckRequest
	// Acks are the providers whose acknowledgements the first datagram carries.
	Acks       ProviderSet
	WithStatus bool
	// IsPadded extends the first datagram to the full size.
	IsPadded bool
}

// Actions is the result of Poll.
type Actions struct {
	Probes [wire.MaxProviders]Probe
	// LossTrains are empty datagrams that are sent together.
	LossTrains [wire.MaxProviders]Probe
	// Relayed is due through other PoPs, because no direct path delivers.
	Relayed   Probe
	Selection Selection
	// States holds Measurement.State by provider.
	States     [wire.MaxProviders]health.State
	NextPollAt time.Duration
	// isAnswering means that a probe answers wire.AckImmediate.
	isAnswering bool
}

func (a *Actions) pollBy(deadline time.Duration) { a.NextPollAt = min(a.NextPollAt, deadline) }

// isDue reports whether interval has passed since lastAt, and schedules the next poll either way.
// Half a tick of tolerance keeps the rounding of deadlines from lengthening every interval.
func (a *Actions) isDue(now, lastAt, interval time.Duration) bool {
	interval -= Tick / 2
	if now < lastAt+interval {
		a.pollBy(lastAt + interval)
		return false
	}
	a.pollBy(now + interval)
	return true
}

func (a *Actions) addProbe(provider wire.ProviderID, request wire.AckRequest) *Probe {
	probe := &a.Probes[provider]
	probe.DatagramCount, probe.Request = max(probe.DatagramCount, 1), max(probe.Request, request)
	return probe
}

// Poll runs the link's timers. Everything that arrived until readAt has been processed, so a node
// that is late blames no peer for what it has yet to read. The caller must send the probes at once.
func (l *Link) Poll(now, readAt time.Duration, actions *Actions) {
	l.readAt = readAt
	*actions = Actions{NextPollAt: l.updateCheck(now)}
	l.planCheck(now, actions)
	actions.pollBy(l.updateSelection(now))
	actions.Selection = l.selection
	isLate := l.getLateness(now) >= maxTestLateness
	for _, current := range l.paths {
		actions.States[current.provider] = l.getConfirmedState(now, current)
		l.planScheduledProbe(now, current, actions)
		l.planHeartbeat(now, current, actions)
		l.planSizeProbe(now, current, actions)
		if !isLate {
			l.planFill(now, current, actions)
			l.planLossTest(now, current, actions)
		}
		l.planRetry(now, current, actions)
		l.planWitness(now, current, actions)
		l.planAck(now, current, actions)
	}
	l.attachAcks(now, actions)
}

// attachAcks gives each probe the acknowledgement of its own provider, and those that the peer may
// be waiting for in vain: of a stream that has stopped, or all of them in the answer to a check.
func (l *Link) attachAcks(now time.Duration, actions *Actions) {
	var awaited ProviderSet
	for _, current := range l.paths {
		state := &current.inbound
		if actions.isAnswering && state.lastReceivedAt != 0 || now-state.lastReceivedAt > pauseInterval && now-state.lastFastRequestAt < expeditedLinger {
			awaited.Add(current.provider)
		}
	}
	if actions.Relayed.Acks != 0 {
		actions.Relayed.Acks |= awaited
	}
	for _, current := range l.paths {
		probe := &actions.Probes[current.provider]
		if probe.DatagramCount == 0 {
			continue
		}
		probe.Acks |= awaited
		if now-current.inbound.lastReceivedAt < maxAckAge {
			probe.Acks.Add(current.provider)
		}
		if l.carriesAcks(current) {
			current.inbound.request = wire.AckNone
		}
	}
}

// requestAck adds a probe and starts its timeout.
func (l *Link) requestAck(now time.Duration, probed *path, request wire.AckRequest, actions *Actions) {
	actions.pollBy(l.expectAck(now, probed, request))
	actions.addProbe(probed.provider, request)
}

// getNextSlot returns the next time on a fixed grid on which the link's paths take turns.
func (l *Link) getNextSlot(now time.Duration, p *path, interval time.Duration) time.Duration {
	slotCount := time.Duration(l.paths[len(l.paths)-1].provider + 1)
	return now + interval - (now+l.phase+interval*time.Duration(p.provider)/slotCount)%interval
}

func (l *Link) planScheduledProbe(now time.Duration, current *path, actions *Actions) {
	interval := l.profile.ProbeInterval
	if interval == 0 {
		return
	}
	l.replaceFailedTurn(now, current, actions)
	if !current.liveness.isAlive && !l.isOverloaded(now) {
		interval = min(interval, downProbeInterval)
	}
	isDue := now >= current.nextProbeAt
	current.nextProbeAt = l.getNextSlot(now, current, interval)
	actions.pollBy(current.nextProbeAt)
	if !isDue {
		return
	}
	// No packet waits for the answer, so it is not urgent.
	request, expected := wire.AckImmediate, wire.AckNormal
	if l.profile.Backbone && (current.liveness.isAlive || !l.admitCheckProbe(now)) {
		request, expected = wire.AckNone, wire.AckNone
		l.monitor.steadyBudget.spend(now, 1, steadyProbeRate, 2*steadyProbeBurst)
	}
	actions.pollBy(l.expectAck(now, current, expected))
	actions.addProbe(current.provider, request).WithStatus = true
	if !l.profile.Backbone || l.delivers(current) {
		return
	}
	// This probe may not arrive, so its acknowledgement also takes another way: that is how the
	// peer tells a one-way failure. The relayed datagram also confirms a relayed handshake.
	if current.inbound.isHeard(now) {
		l.divertAck(now, current, actions)
	} else if current == l.paths[0] && l.selection.State() == health.Down {
		actions.Relayed.DatagramCount = 1
	}
}

// replaceFailedTurn probes an edge's selected path in the turn of one that does not deliver, or
// the edge would hear nothing from its PoP for several turns.
func (l *Link) replaceFailedTurn(now time.Duration, current *path, actions *Actions) {
	if l.profile.Backbone || l.delivers(current) {
		current.nextTurnAt = 0
		return
	}
	if current.nextTurnAt != 0 && now >= current.nextTurnAt {
		if selected := l.findAlternative(current); l.delivers(selected) {
			l.requestAck(now, selected, wire.AckImmediate, actions)
		}
	}
	current.nextTurnAt = l.getNextSlot(now, current, l.profile.ProbeInterval)
	actions.pollBy(current.nextTurnAt)
}

func (l *Link) planHeartbeat(now time.Duration, current *path, actions *Actions) {
	var interval time.Duration
	switch {
	case l.profile.Backbone && current.carriesExpedited(now):
		interval = pauseInterval
	case l.heartbeat == NoHeartbeat:
		return
	case l.heartbeat == PortHeartbeat && l.monitor.HasExpeditedTraffic(now):
		interval = heartbeatInterval
	default:
		interval = slowHeartbeatInterval
	}
	if actions.isDue(now, current.lastFastRequestAt, interval) {
		l.requestAck(now, current, wire.AckFast, actions)
	}
}

func (l *Link) planFill(now time.Duration, current *path, actions *Actions) {
	if l.profile.Backbone && current.carriesExpedited(now) && actions.isDue(now, current.lastFillAt, fillInterval) {
		actions.LossTrains[current.provider].DatagramCount = l.getFillCount(now, current.fastRequestCount)
		current.lastFillAt, current.fastRequestCount = now, 0
	}
}

func (l *Link) planWitness(now time.Duration, current *path, actions *Actions) {
	if !current.carriesExpedited(now) {
		return
	}
	witness, lastAt := l.findAlternative(current), time.Duration(0)
	if witness == current || witness.delay.roundTrip < witnessRoundTrip {
		return
	}
	// Expedited traffic on another provider is witness enough.
	for _, other := range l.paths {
		if other == witness || other != current && l.delivers(other) {
			lastAt = max(lastAt, other.lastFastRequestAt)
		}
	}
	if actions.isDue(now, lastAt, witnessInterval) {
		l.requestAck(now, witness, wire.AckFast, actions)
	}
}

func (l *Link) planAck(now time.Duration, current *path, actions *Actions) {
	state := &current.inbound
	if state.request == wire.AckNone {
		return
	}
	if now < state.ackDueAt {
		actions.pollBy(state.ackDueAt)
		return
	}
	isCheck := state.request == wire.AckImmediate
	isThorough := isCheck && l.profile.Backbone && !l.isOverloaded(now)
	state.request = wire.AckNone
	reply := actions.addProbe(current.provider, wire.AckNone)
	reply.WithStatus, actions.isAnswering = reply.WithStatus || isCheck, actions.isAnswering || isCheck
	// The peer doubts the path, or is the only end that probes it, so test this direction too.
	if isCheck && !current.liveness.isAlive {
		l.requestAck(now, current, wire.AckFast, actions)
	} else if isThorough {
		l.requestAck(now, current, wire.AckNormal, actions)
	}
	if !l.carriesAcks(current) || isThorough {
		l.divertAck(now, current, actions)
	}
}

// carriesAcks reports whether acknowledgements need no other path than p. Those lost on a lossy
// path would take the clean reverse path down.
func (l *Link) carriesAcks(p *path) bool {
	return l.delivers(p) && (!l.isLossy(p) || l.selection.State() <= health.Lossy)
}

// divertAck sends the acknowledgement of an inbound path on another provider, or through other PoPs.
func (l *Link) divertAck(now time.Duration, acked *path, actions *Actions) {
	if alternative := l.findAlternative(acked); l.rankPath(now, alternative) > health.Down {
		actions.addProbe(alternative.provider, wire.AckNone).Acks.Add(acked.provider)
	} else if l.profile.Backbone && !acked.liveness.isAlive {
		actions.Relayed.DatagramCount = 1
		actions.Relayed.Acks.Add(acked.provider)
	}
}

// findAlternative returns the best path other than p, or p if it is the only one.
func (l *Link) findAlternative(p *path) *path {
	if first := l.selection.SelectProvider(wire.AnyProvider, 0); first != p.provider {
		return l.findPath(first)
	}
	return l.findPath(l.selection.SelectProvider(wire.AnyProvider, 1))
}
