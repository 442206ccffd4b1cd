package failover

import (
	"time"

	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/wire"
)

// A detour is a route through one other PoP, which every epoch includes. After a cable cut nearly all
// backups are dead and about a third of the detours work, but no PoP knows which for over a second. So
// the ingress tries several at a time until one answers (journal/cable-cut.md).
const (
	// DetoursPerRound and roundInterval try 120 detours in 0.6 s, with each packet of a call starting a round.
	DetoursPerRound = 4
	roundInterval   = 15 * time.Millisecond
	// transitStride is a prime above any number of PoPs. It visits each once, and those with adjacent IDs apart.
	transitStride = 7919
	// The ID of a search's probe is detourProbeFlag and the transit PoP, so only a reply creates a target.
	detourProbeFlag = 1 << 31
)

// DetourRound is one step of a search. Its unused elements are zero.
type DetourRound [DetoursPerRound]ProbeRequest

type detourSearch struct {
	round     DetourRound
	startedAt time.Duration
	index     int
}

// SearchDetours returns the detours to try now for a choice that NeedsDetour. If isNew is set, the
// caller sends their probes.
func (t *Tracker) SearchDetours(now time.Duration, choice *Choice) (_ DetourRound, isNew bool) {
	egress, transits := choice.Routes[0].Planned.Segments.Egress(), choice.Table.TransitPoPs
	t.mutex.Lock()
	defer t.mutex.Unlock()
	search := t.searches[egress]
	if search == nil {
		search = &detourSearch{index: int(t.self) + int(egress)}
		t.searches[egress] = search
	}
	if now-search.startedAt < roundInterval {
		return search.round, false
	}
	search.round, search.startedAt = DetourRound{}, now
	for foundCount, remaining := 0, len(transits); foundCount < DetoursPerRound && remaining > 0; remaining-- {
		search.index = (search.index + transitStride) % len(transits)
		transit := transits[search.index]
		if list := wire.NewSegmentList(t.self, transit, egress); transit != egress && t.gradeLinks(list).IsWorking() {
			search.round[foundCount] = ProbeRequest{wire.Probe{ID: detourProbeFlag | uint32(transit), SendTime: wire.NewTimestamp(now)}, list, egress}
			foundCount++
		}
	}
	return search.round, true
}

// getDetourTarget returns nil unless a search may have sent a probe with probeID.
func (t *Tracker) getDetourTarget(now time.Duration, probeID uint32, egress wire.PoPID) *Target {
	transit := wire.PoPID(probeID)
	if _, isKnown := t.neighbors[transit]; !isKnown || t.searches[egress] == nil {
		return nil
	}
	return t.ensureRouteTarget(now, wire.NewSegmentList(t.self, transit, egress))
}

// findDetour returns the detour that has answered fastest, or else the one through the nearest PoP.
func (s *selector) findDetour() (best wire.SegmentList, ok bool) {
	var bestReason health.Reason
	var bestRoundTrip time.Duration
	for _, transit := range s.table.TransitPoPs {
		neighbor := s.neighbors[transit]
		if transit == s.entry.Egress || neighbor.Reason() != health.NoFault || !s.reachable[transit].Contains(s.entry.Egress) {
			continue
		}
		list := wire.NewSegmentList(s.self, transit, s.entry.Egress)
		reason, roundTrip := s.gradeNewRoute(s.now, list).Reason(), activeProbeInterval+min(neighbor.RoundTrip, activeProbeInterval)
		if known := s.routes[list]; known != nil {
			if reason = known.Grade().Reason(); known.roundTrip != 0 {
				roundTrip = known.roundTrip
			}
		}
		if reason.State() > health.Down && (reason > bestReason || reason == bestReason && roundTrip < bestRoundTrip) {
			best, bestReason, bestRoundTrip = list, reason, roundTrip
		}
	}
	return best, best.Len() > 0
}
