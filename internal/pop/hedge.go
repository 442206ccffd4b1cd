package pop

import (
	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/pop/failover"
	"vasterline.dev/vasterline/internal/wire"
)

// A peer that stops acknowledging has failed or is only late, and it takes most of a second to tell.
// Meanwhile an expedited packet is hedged: it keeps its route, and a second copy avoids the peer. So a
// failure costs a call only the time to notice the silence, and a stall moves nothing (journal/hedging.md).

// hedgeRoute is the way of a second copy. segments is empty if the egress is this PoP.
type hedgeRoute struct {
	egress   egressChoice
	segments wire.SegmentList
}

// isSilent reports whether the site's edge has stopped acknowledging. s may be nil.
func (s *attachedSite) isSilent() bool {
	return s != nil && s.peer != nil && s.peer.Selection().IsSilent()
}

// reportSilence asks the ingress of header to hedge, if header is that of an expedited packet.
func (w *worker) reportSilence(header wire.RouteHeader, notice wire.Silence) {
	key := replyKey{replySilence, uint32(header.Segment(0).PoP())<<16 | uint32(notice.Next), uint32(notice.Site)}
	if header.Kind() == wire.PayloadPacket && header.Service() == wire.ServiceExpedited && w.replies.allow(w.Now(), key) {
		w.notifyIngress(header, notice)
	}
}

// isRouteSilent reports whether packet would cross a silent link on candidate, or after it.
func (w *worker) isRouteSilent(candidate *failover.Candidate, packet *classifiedPacket) bool {
	return candidate.Target.IsSilent(w.Now()) || w.node.tracker.IsSiteSilent(w.Now(), candidate.Segments.Egress(), packet.destination.ID)
}

// hedgePacket tags packet and sends its second copy, unless every route has a silent link.
func (w *worker) hedgePacket(packet *classifiedPacket) (isHedged bool) {
	hedge, ok := w.selectHedge(packet, 0)
	if !ok {
		return false
	}
	packet.data = w.tagger.TagPacket(packet.data)
	if hedge.egress.aggregate == nil {
		return w.deliverLocally(packet) == drop.None
	}
	second := *packet
	second.hedgeSegments = hedge.segments
	return w.stampPacket(hedge.egress, nil, &second) == drop.None
}

// forwardSecondCopy is the ingress for an edge whose active PoP is silent. Only the edge says so, and
// therefore the copy is under the same limits as any packet.
func (w *worker) forwardSecondCopy(source *attachedSite, packet *classifiedPacket) drop.Reason {
	var silentPoP wire.PoPID
	for _, id := range w.config.policy.Site(source.id).PoPs {
		if id != w.node.id && silentPoP == 0 {
			silentPoP = id
		}
	}
	hedge, ok := w.selectHedge(packet, silentPoP)
	switch {
	case !ok:
		return drop.SiteUnreachable
	case hedge.egress.aggregate == nil:
		return w.deliverLocally(packet)
	}
	packet.hedgeSegments = hedge.segments
	return w.admitPacket(hedge.egress, packet)
}

// selectHedge returns the way with the least risk through any PoP of the destination site.
func (w *worker) selectHedge(packet *classifiedPacket, silentPoP wire.PoPID) (best hedgeRoute, ok bool) {
	site, bestRisk := packet.destination.ID, failover.SilentLink
	for _, id := range packet.destination.PoPs {
		egress, isRefuted, _ := w.evaluateEgress(packet, id, 0)
		candidate, risk := hedgeRoute{egress: egress}, failover.SilentLink
		switch {
		case isRefuted:
		case id == w.node.id && !w.node.sites.find(site).isSilent():
			risk = failover.NoRisk
		case id != w.node.id && !w.node.tracker.IsSiteSilent(w.Now(), id, site):
			candidate.segments, risk = w.node.tracker.SelectHedge(w.Now(), egress.routes, silentPoP)
		}
		if risk < bestRisk {
			best, bestRisk = candidate, risk
		}
		if risk == failover.NoRisk {
			break
		}
	}
	return best, bestRisk < failover.SilentLink
}
