package failover

import (
	"maps"
	"sync/atomic"
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

type siteKey struct {
	site   wire.SiteID
	egress wire.PoPID
}

// siteTarget is one site behind one egress PoP. Its state is what the egress last said, hold-down
// included: from the ingress, one lossy period would look like many flaps.
type siteTarget struct{ prober }

func (s *siteTarget) poll(_ *Tracker, now time.Duration) bool { return s.isNeeded(now) }

func (s *siteTarget) handleReply(t *Tracker, now, _ time.Duration, reachability wire.Reachability) {
	// A site that has yet to connect after a move or a restart has not failed.
	if state := convertReachability(reachability); s.State() != Unconfirmed || state >= Recovering {
		t.lowerState(now, s, state)
		s.state.Store(uint32(state))
	}
}

func (s *siteTarget) handleTimeout(t *Tracker, now time.Duration) { t.lowerState(now, s, Failed) }

func (s *siteTarget) removeFromIndex(t *Tracker) {
	key := siteKey{s.request.Probe.Site, s.request.Egress}
	shard := t.getSiteShard(key)
	targets := maps.Clone(shard.getTargets())
	delete(targets, key)
	shard.Store(&targets)
}

func convertReachability(reachability wire.Reachability) State {
	switch reachability {
	case wire.Reachable:
		return Working
	case wire.Recovering:
		return Recovering
	case wire.Impaired:
		return Impaired
	}
	return Failed
}

type siteShard struct {
	atomic.Pointer[map[siteKey]*siteTarget]
}

func (s *siteShard) getTargets() map[siteKey]*siteTarget {
	if targets := s.Load(); targets != nil {
		return *targets
	}
	return nil
}

func (t *Tracker) getSiteShard(key siteKey) *siteShard { return &t.sites[int(key.site)%len(t.sites)] }

// findSiteTarget returns nil for a site that has not been in doubt. It needs no mutex.
func (t *Tracker) findSiteTarget(key siteKey) *siteTarget {
	return t.getSiteShard(key).getTargets()[key]
}

func (t *Tracker) getSiteTarget(now time.Duration, key siteKey) *siteTarget {
	if known := t.findSiteTarget(key); known != nil {
		return known
	}
	added, shard := &siteTarget{}, t.getSiteShard(key)
	t.addTarget(now, added, ProbeRequest{Probe: wire.Probe{Site: key.site}, Egress: key.egress})
	targets := map[siteKey]*siteTarget{key: added}
	maps.Copy(targets, shard.getTargets())
	shard.Store(&targets)
	return added
}

// HandleSiteNotice processes a notice about the link from egress to a site.
func (t *Tracker) HandleSiteNotice(now time.Duration, egress wire.PoPID, notice wire.SiteNotice) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lowerState(now, t.getSiteTarget(now, siteKey{notice.Site, egress}), convertReachability(notice.Reachability))
}

// GetSiteState returns the state of the link from egress to site. A link without a notice is Working,
// unless doubtedAt is the time of a recent move or restart: then a later probe must confirm it.
func (t *Tracker) GetSiteState(now time.Duration, egress wire.PoPID, site wire.SiteID, doubtedAt time.Duration) State {
	key := siteKey{site, egress}
	known := t.findSiteTarget(key)
	if doubtedAt != 0 && (known == nil || known.loweredAt.Load() < int64(doubtedAt)) {
		t.mutex.Lock()
		known = t.getSiteTarget(now, key)
		t.lowerState(now, known, Unconfirmed)
		t.mutex.Unlock()
	}
	if known == nil {
		return Working
	}
	state := known.State()
	if state != Working {
		refreshTime(&known.neededAt, now)
	}
	return state
}
