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
	selectionNarrowShift  = 8
	selectionFirstShift   = 16
	selectionSecondShift  = 20
	selectionQualityShift = 24
	selectionHeldShift    = 32
	selectionSilent       = 1 << 29
	selectionInDoubt      = 1 << 30
	selectionPeerHoldDown = 1 << 31
)

// State returns the state of the link's best path.
func (s Selection) State() health.State { return health.State(s >> selectionQualityShift & 15) }

// IsPeerRecovering reports whether the hold-down after a failure of all paths is running. That of a
// single path is no reason to avoid the peer.
func (s Selection) IsPeerRecovering() bool { return s&selectionPeerHoldDown != 0 }

// IsInDoubt reports whether an acknowledgement is overdue on the best path, and another path works.
func (s Selection) IsInDoubt() bool { return s&selectionInDoubt != 0 }

// IsUnresponsive reports whether the peer has stopped acknowledging expedited traffic or heartbeats, and is not
// yet known to be down.
func (s Selection) IsUnresponsive() bool { return s&selectionSilent != 0 }

// SelectProvider returns preferred, unless another path has a better state. Otherwise it returns
// the best provider for copy 0 of a packet, and another one for copy 1.
func (s Selection) SelectProvider(preferred wire.ProviderID, copyNumber uint8) wire.ProviderID {
	if ProviderSet(s).Contains(preferred) {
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
	return ProviderSet(s >> selectionNarrowShift).Contains(provider)
}

// AvoidOverloadedPath moves calls off a path whose queue overflows, for as long as the controller
// needs to plan within its capacity. It starts no hold-down.
func (l *Link) AvoidOverloadedPath(now time.Duration, provider wire.ProviderID) {
	const replanDuration = 700 * time.Millisecond
	if overloaded := l.findPath(provider); overloaded != nil && overloaded.carriesExpedited(now) {
		overloaded.overloadedUntil = now + replanDuration
	}
}

func (l *Link) delivers(p *path) bool { return p.liveness.isAlive && !l.isPortDown(p) }

// isPortDown reports whether the port at either end of p is known to be down.
func (l *Link) isPortDown(p *path) bool {
	return l.monitor.IsPortDown(p.provider) || p.liveness.isPeerPortDown
}

func (l *Link) getReleaseTime(p *path) time.Duration {
	return max(p.liveness.damper.ReleaseTime(), l.peerDamper.ReleaseTime(), l.monitor.ports[p.provider].releaseAt.load())
}

func (l *Link) rankPath(now time.Duration, p *path) health.State {
	switch {
	case !p.liveness.isAlive:
		return health.Down
	case l.isPortDown(p):
		return health.Suspect
	}
	return l.rankWorkingPath(now, p)
}

func (l *Link) rankWorkingPath(now time.Duration, p *path) health.State {
	switch {
	case l.isLossy(p):
		return health.Lossy
	case p.size.isNarrow():
		return health.MTULimited
	case now < l.getReleaseTime(p):
		return health.Recovering
	case p.isDrained || p.liveness.isPeerPortHeldDown || now < max(p.delay.stepEnd, p.overloadedUntil) || now < p.loss.avoidUntil,
		(p.size.mayBeNarrow() || p.isSuspect()) && !p.carriesExpedited(now):
		return health.Avoided
	}
	return health.Healthy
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
	state, next := l.rankPath(now, first), Never
	var acceptable, narrow, held ProviderSet
	for _, current := range l.paths {
		switch l.rankPath(now, current) {
		case state:
			acceptable.Add(current.provider)
		case health.Recovering:
			held.Add(current.provider)
		}
		if current.size.mayBeNarrow() {
			narrow.Add(current.provider)
		}
		for _, changeAt := range [...]time.Duration{l.getReleaseTime(current), current.delay.stepEnd, current.overloadedUntil, current.loss.avoidUntil, current.getConfirmationTime()} {
			if changeAt > now {
				next = min(next, changeAt)
			}
		}
	}
	l.selection = Selection(acceptable) | Selection(narrow)<<selectionNarrowShift |
		Selection(first.provider)<<selectionFirstShift | Selection(second.provider)<<selectionSecondShift |
		Selection(state)<<selectionQualityShift | Selection(held)<<selectionHeldShift
	if l.check.overdue.Contains(first.provider) && second != first && l.delivers(second) {
		l.selection |= selectionInDoubt
	}
	if l.check.isSilent && (l.heartbeat != NoHeartbeat || l.hasExpeditedTraffic(now)) {
		l.selection |= selectionSilent
	}
	if releaseAt := l.peerDamper.ReleaseTime(); now < releaseAt {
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
		state, bestState := l.rankPath(now, candidate), l.rankPath(now, best)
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
