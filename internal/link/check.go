package link

import (
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

const (
	// The rounds of a check start checkInterval apart and back off. So do the retries of a path
	// that has gone down, from retryInterval.
	checkInterval = 10 * time.Millisecond
	retryInterval = 25 * time.Millisecond
	// A stalled node must read the checks of all its peers when it resumes.
	unansweredCheckInterval = 100 * time.Millisecond
)

// check collects the evidence for a verdict, for as long as an urgent acknowledgement is overdue.
type check struct {
	overdue                ProviderSet
	startedAt, lastRoundAt time.Duration
	// isUnanswered means that two providers are overdue and none acknowledges. isSilent follows after a timeout.
	isUnanswered, isSilent bool
}

// CheckPaths probes every path now. Those that do not answer go down. Poll must follow.
func (l *Link) CheckPaths() {
	for _, checked := range l.paths {
		checked.liveness.needsProbe = true
	}
}

// updateCheck acts on overdue acknowledgements and returns the next deadline.
func (l *Link) updateCheck(now time.Duration) time.Duration {
	next, wasRunning := Never, l.check.overdue != 0
	l.check.overdue, l.check.isUnanswered, l.check.isSilent = 0, false, false
	for _, current := range l.paths {
		next = min(next, l.expireExpectations(now, current))
		l.checkSilence(now, current)
	}
	if l.check.overdue != 0 {
		if !wasRunning {
			l.check.startedAt, l.check.lastRoundAt = now, now
			l.CheckPaths()
		}
		next = min(next, l.judgePeer(now))
	}
	// A deadline between readAt and now waits for the next batch.
	return max(next, now+1)
}

func (l *Link) expireExpectations(now time.Duration, current *path) time.Duration {
	state, next := &current.liveness, Never
	var isOverdue, isUrgent bool
	state.expectations = slices.DeleteFunc(state.expectations, func(expected expectation) bool {
		if deadline := l.getDeadline(expected); deadline > l.readAt {
			next = min(next, deadline)
			return false
		}
		isOverdue, isUrgent = true, isUrgent || expected.urgentCount > 0
		return expected.urgentCount == 0
	})
	switch {
	case !isOverdue:
	case l.isPortDown(current):
		// Checking each path of a failed port would cause a burst of probes across the whole backbone.
		l.failPath(now, now, current, 0)
	case isUrgent:
		l.check.overdue.Add(current.provider)
		l.monitor.reportOverdue(now, current.provider, l)
	case current.awaitsAnswer():
		// The probe for an earlier expectation is still under way.
	case now-l.lastTrafficAt > time.Second:
		state.needsProbe = true
	default:
		l.CheckPaths()
		if !l.profile.Backbone && !l.isPeerOverflowing {
			// A flapping provider may be back in time to answer the probe.
			current.loss.avoidUntil = now + accessSuspicionTime
		}
	}
	return next
}

// checkSilence probes a backbone path once when the peer's scheduled probe on it is overdue. Most
// failures affect both directions, and this shows one a round trip before an acknowledgement is missed.
func (l *Link) checkSilence(now time.Duration, current *path) {
	state, receivedAt := &current.liveness, current.inbound.lastReceivedAt
	nextProbe := expectation{dueAt: receivedAt + BackboneProbeInterval}
	if l.profile.Backbone && state.silentSince != receivedAt && l.getDeadline(nextProbe) <= l.readAt && l.delivers(current) {
		state.silentSince, state.needsProbe, state.lastProbeAt = receivedAt, true, now
	}
}

// planCheck probes the overdue paths, and one other for the peer to compare them with.
func (l *Link) planCheck(now time.Duration, actions *Actions) {
	state := &l.check
	interval := min(max(checkInterval, (state.lastRoundAt-state.startedAt)/2), BackboneProbeInterval)
	if state.isUnanswered {
		interval = max(interval, unansweredCheckInterval)
	}
	if state.overdue == 0 || !actions.isDue(now, state.lastRoundAt, interval) {
		return
	}
	state.lastRoundAt = now
	var reference *path
	for _, current := range l.paths {
		if state.overdue.Contains(current.provider) {
			current.liveness.needsProbe = true
		} else if l.delivers(current) && (reference == nil || current.delay.roundTrip < reference.delay.roundTrip) {
			reference = current
		}
	}
	if reference != nil {
		reference.liveness.needsProbe = true
	}
}

// planRetry sends the probes that a check or a verdict has asked for.
func (l *Link) planRetry(now time.Duration, current *path, actions *Actions) {
	state := &current.liveness
	if now < state.retryUntil && actions.isDue(now, state.lastProbeAt, max(retryInterval, state.lastProbeAt-state.downAt)) {
		state.needsProbe = true
	}
	switch {
	case !state.needsProbe:
	case l.isVerdictWaiting(now, current) || l.admitCheckProbe(now):
		state.needsProbe, state.lastProbeAt = false, now
		l.requestAck(now, current, wire.AckImmediate, actions)
	case l.lacksCheckProbe(current):
		actions.pollBy(l.lastAckAt + maxStall)
	default:
		state.needsProbe = false
	}
	if state.trainLength > 0 {
		train := &actions.LossTrains[current.provider]
		train.DatagramCount, train.Request = max(train.DatagramCount, state.trainLength), wire.AckImmediate
		state.expectations = append(state.expectations, expectation{now, now + current.delay.roundTrip, state.trainLength})
		state.trainLength = 0
	}
}
