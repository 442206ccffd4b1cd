package failover

import (
	"maps"
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

// silenceDuration is how long a notice of silence counts. It spans the loss of a few repetitions.
const silenceDuration = 200 * time.Millisecond

// Risk grades a route that has not failed by the silent links on and near it. Less is better.
type Risk uint8

// Risks.
const (
	NoRisk Risk = iota
	// SilentPoP routes visit a PoP that is silent on another link.
	SilentPoP
	// SilentLink routes cross a silent link, or have failed.
	SilentLink
)

// HandleSilence processes a notice that a peer of sender has stopped acknowledging. It moves no traffic.
func (t *Tracker) HandleSilence(now time.Duration, sender wire.PoPID, notice wire.Silence) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if notice.Site != 0 {
		t.getSiteTarget(now, siteKey{notice.Site, sender}).silentUntil.Store(int64(now + silenceDuration))
	} else {
		t.setSilence(now, hop{sender, notice.Next}, now+silenceDuration)
	}
}

func (t *Tracker) setSilence(now time.Duration, silent hop, until time.Duration) {
	t.silentUntil[silent] = until
	maps.DeleteFunc(t.silentUntil, func(_ hop, expiresAt time.Duration) bool { return expiresAt <= now })
	for _, r := range t.routes {
		if r.containsHop(silent) {
			t.refreshSilence(r)
		}
	}
}

func (t *Tracker) refreshSilence(r *RouteTarget) {
	var until time.Duration
	for silent, expiresAt := range t.silentUntil {
		if r.containsHop(silent) {
			until = max(until, expiresAt)
		}
	}
	r.silentUntil.Store(int64(until))
}

// IsSiteSilent reports whether site has stopped acknowledging the packets of egress.
func (t *Tracker) IsSiteSilent(now time.Duration, egress wire.PoPID, site wire.SiteID) bool {
	known := t.findSiteTarget(siteKey{site, egress})
	return known != nil && known.IsSilent(now)
}

// SelectHedge returns the working list with the least risk among chosen, a route of choice, and its
// backups. It counts silentPoP, which may be 0, as silent too. It starts no probes.
func (t *Tracker) SelectHedge(now time.Duration, choice *Choice, chosen *Route, silentPoP wire.PoPID) (best wire.SegmentList, bestRisk Risk) {
	entry := findEntry(choice.Table, chosen.Planned.Segments.Egress(), []wire.ClassID{choice.Class})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	bestRisk = SilentLink
	consider := func(lists ...wire.SegmentList) {
		for _, list := range lists {
			if bestRisk == NoRisk || list.Len() == 0 {
				continue
			}
			if risk := t.assessRisk(now, list, silentPoP); risk < bestRisk {
				best, bestRisk = list, risk
			}
		}
	}
	consider(chosen.Copies[0].Segments, chosen.Copies[1].Segments)
	consider(entry.Backups...)
	consider(wire.NewSegmentList(t.self, entry.Egress))
	return best, bestRisk
}

func (t *Tracker) assessRisk(now time.Duration, list wire.SegmentList, silentPoP wire.PoPID) Risk {
	r := &RouteTarget{pops: list.RemoveProviders()}
	if known := t.routes[r.pops]; known != nil && known.State() == Failed && known.isNeeded(now) || t.hasFailedLink(r) {
		return SilentLink
	}
	risk := NoRisk
	if r.containsPoP(silentPoP) || t.needsConfirmation(now, r.pops) {
		risk = SilentPoP
	}
	for silent, expiresAt := range t.silentUntil {
		switch {
		case now >= expiresAt:
		case r.containsHop(silent):
			return SilentLink
		case r.containsPoP(silent.to):
			risk = SilentPoP
		}
	}
	return risk
}
