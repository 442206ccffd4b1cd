package link

import (
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/wire"
)

// reselectionGain is how much faster a path must be to replace one of the same state.
const reselectionGain = 5 * time.Millisecond

// Selection is a link's choice of providers. It fits one atomic word, so forwarding takes no lock.
type Selection uint64

const (
	selectionMTULimitedShift = 8
	selectionFirstShift      = 16
	selectionSecondShift     = 20
	selectionQualityShift    = 24
	selectionHeldShift       = 32
	selectionRepairShift     = 42
	selectionProbeOverdue    = 1 << 28
	selectionUnresponsive    = 1 << 29
	selectionInDoubt         = 1 << 30
	selectionPeerHoldDown    = 1 << 31
	selectionAckOverdue      = 1 << 40
)

// State returns the state of the link's best path.
func (s Selection) State() health.State { return health.State(s >> selectionQualityShift & 15) }

// IsPeerRecovering reports whether the hold-down after a failure of all paths is running. That of a
// single path is no reason to avoid the peer.
func (s Selection) IsPeerRecovering() bool { return s&selectionPeerHoldDown != 0 }

// GetRepairCopyCount returns how many extra copies an expedited packet needs against the loss of an access line.
func (s Selection) GetRepairCopyCount() int { return int(s >> selectionRepairShift & 3) }

// IsAckOverdue reports whether an acknowledgement is overdue on the best path.
func (s Selection) IsAckOverdue() bool { return s&selectionAckOverdue != 0 }

// IsInDoubt reports whether an acknowledgement is overdue on the best path, and another path works.
func (s Selection) IsInDoubt() bool { return s&selectionInDoubt != 0 }

// IsUnresponsive reports whether the peer has stopped acknowledging expedited traffic, steady traffic or heartbeats, and is not
// yet known to be down.
func (s Selection) IsUnresponsive() bool { return s&selectionUnresponsive != 0 }

// IsProbeOverdue reports whether the peer's scheduled probes are overdue on at least two paths that are not down.
func (s Selection) IsProbeOverdue() bool { return s&selectionProbeOverdue != 0 }

// GetBestProviders returns the providers whose paths are in State.
func (s Selection) GetBestProviders() ProviderSet { return ProviderSet(s) }

// SelectProvider returns preferred, unless another path has a better state. Otherwise it returns
// the best provider for copy 0 of a packet, and another one for copy 1.
func (s Selection) SelectProvider(preferred wire.ProviderID, copyNumber uint8) wire.ProviderID {
	if s.GetBestProviders().Contains(preferred) {
		return preferred
	}
	if copyNumber == 0 {
		return wire.ProviderID(s >> selectionFirstShift & 15)
	}
	return wire.ProviderID(s >> selectionSecondShift & 15)
}

// IsHeldDown reports whether the path on provider works, and is avoided only because it failed recently.
func (s Selection) IsHeldDown(provider wire.ProviderID) bool {
	return ProviderSet(s >> selectionHeldShift).Contains(provider)
}

// IsMTULimited reports whether the path on provider may drop full-size datagrams.
func (s Selection) IsMTULimited(provider wire.ProviderID) bool {
	return ProviderSet(s >> selectionMTULimitedShift).Contains(provider)
}

// AvoidOverloadedPath moves calls off a path whose queue overflows, for as long as the controller
// needs to plan within its capacity. It starts no hold-down.
func (l *Link) AvoidOverloadedPath(now time.Duration, provider wire.ProviderID) {
	const replanDuration = 700 * time.Millisecond
	if overloaded := l.findPath(provider); overloaded != nil && overloaded.carriesExpedited(now) {
		overloaded.overloadedUntil = now + replanDuration
	}
}

func (l *Link) delivers(p *path) bool { return p.isAlive() && !l.isPortDown(p) }

// isPortDown reports whether the port at either end of p is known to be down.
func (l *Link) isPortDown(p *path) bool {
	return l.pool.IsPortDown(p.provider) || p.liveness.isPeerPortDown
}

func (l *Link) getReleaseTime(p *path) time.Duration {
	return max(p.liveness.health.ReleaseTime(), l.peerHealth.ReleaseTime(), l.pool.ports[p.provider].releaseAt.load())
}

func (l *Link) getState(now time.Duration, p *path) health.State { return l.getReason(now, p).State() }

// getReason returns the worst that any detector knows of p.
func (l *Link) getReason(now time.Duration, p *path) health.Reason {
	switch {
	case !p.isAlive():
		return p.liveness.health.GetReason(now)
	case l.isPortDown(p):
		return health.PortDown
	}
	return l.getWorkingReason(now, p)
}

func (l *Link) getWorkingReason(now time.Duration, p *path) health.Reason {
	switch {
	case p.dropsData():
		return health.DropsData
	case l.isLossy(p):
		return health.PacketLoss
	case p.size.isMTULimited():
		return health.SmallMTU
	case now < l.getReleaseTime(p):
		return health.HeldDown
	case p.isDrained:
		return health.Drained
	case p.liveness.isPeerPortHeldDown:
		return health.PortHeldDown
	case now < p.delay.stepEnd:
		return health.DelayStep
	case now < p.overloadedUntil:
		return health.Congested
	case now < p.loss.avoidUntil, (p.size.mayBeMTULimited() || p.isSuspect() || l.isUnverified(p)) && !p.carriesExpedited(now):
		return health.MissedProbe
	}
	return health.NoFault
}

// isUnverified stands in for path.isSuspect where the peer sends no probes. The path may have failed long ago, and
// the verdict takes up to four round trips of the slowest provider.
func (l *Link) isUnverified(p *path) bool {
	return l.isSeldomProbed() && l.check.overdue.Contains(p.provider)
}

// updateSelection chooses the providers, and returns when time alone next changes the choice.
func (l *Link) updateSelection(now time.Duration) time.Duration {
	if len(l.paths) == 0 {
		l.selection = 0
		return Never
	}
	incumbent := l.selection.SelectProvider(wire.AnyProvider, 0)
	if now-l.resetAt < time.Second {
		// Links start on different providers, or all sites of a PoP would crowd onto the first.
		incumbent = l.paths[int(l.phase%time.Duration(len(l.paths)))].provider
	}
	first := l.findBestPath(now, incumbent, nil)
	second := l.findBestPath(now, l.selection.SelectProvider(wire.AnyProvider, 1), first)
	state, next := l.getState(now, first), Never
	var acceptable, mtuLimited, held, overdue ProviderSet
	for _, current := range l.paths {
		switch l.getState(now, current) {
		case state:
			acceptable.Add(current.provider)
		case health.Recovering:
			held.Add(current.provider)
		}
		if l.needsSmallDatagrams(now, current) {
			mtuLimited.Add(current.provider)
		}
		if current.isProbeOverdue() && current.isAlive() {
			overdue.Add(current.provider)
		}
		for _, changeAt := range [...]time.Duration{l.getReleaseTime(current), current.delay.stepEnd, current.overloadedUntil, current.loss.avoidUntil, current.getConfirmationTime()} {
			if changeAt > now {
				next = min(next, changeAt)
			}
		}
	}
	l.selection = Selection(acceptable) | Selection(mtuLimited)<<selectionMTULimitedShift |
		Selection(first.provider)<<selectionFirstShift | Selection(second.provider)<<selectionSecondShift |
		Selection(state)<<selectionQualityShift | Selection(held)<<selectionHeldShift | Selection(l.line.repairCopyCount)<<selectionRepairShift
	if l.check.overdue.Contains(first.provider) {
		l.selection |= selectionAckOverdue
		if second != first && l.delivers(second) {
			l.selection |= selectionInDoubt
		}
	}
	if overdue.Len() >= 2 {
		l.selection |= selectionProbeOverdue
	}
	if l.check.isUnresponsive && (l.isActive(now) || l.hasExpeditedTraffic(now)) {
		l.selection |= selectionUnresponsive
	}
	if releaseAt := l.peerHealth.ReleaseTime(); now < releaseAt {
		l.selection |= selectionPeerHoldDown
		next = min(next, releaseAt)
	}
	return next
}

// findBestPath returns the best path other than excluded, or excluded if there is no other.
func (l *Link) findBestPath(now time.Duration, incumbent wire.ProviderID, excluded *path) *path {
	best := l.findPath(incumbent)
	if best == nil {
		best = excluded
	}
	for _, candidate := range l.paths {
		if candidate == excluded {
			continue
		}
		if best == excluded {
			best = candidate
		}
		requiredGain := time.Duration(0)
		if best.provider == incumbent {
			requiredGain = reselectionGain
		}
		state, bestState := l.getState(now, candidate), l.getState(now, best)
		if state > bestState ||
			state == bestState && state != health.Down && best.delay.getBase().Sub(candidate.delay.getBase()) > requiredGain {
			best = candidate
		}
	}
	return best
}

func (l *Link) hasExpeditedTraffic(now time.Duration) bool {
	return slices.ContainsFunc(l.paths, func(p *path) bool { return now-p.lastExpeditedAt < trafficMemory })
}
