package pop

import (
	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/pop/failover"
	"vasterline.dev/vasterline/internal/wire"
)

// A peer that stops acknowledging has failed or is only late, and it takes most of a second to tell.
// Meanwhile an expedited packet is hedged: it keeps its route, and a second copy avoids the peer. So a
// failure costs a call only the time to notice the silence, and a stall moves nothing (journal/hedging.md).

// isSilent reports whether the site's edge has stopped acknowledging. s may be nil.
func (s *attachedSite) isSilent() bool {
	return s != nil && s.hasEdge() && s.getPeer().Selection().IsSilent()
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

// hedgePacket tags packet and sends its second copy, unless every route has a silent link. The first
// copy takes chosen to egress.
func (w *worker) hedgePacket(egress egressChoice, chosen *failover.Route, packet *classifiedPacket) {
	hedge, ok := w.selectHedgeEgress(packet)
	if !ok {
		return
	}
	packet.data = w.TagPacket(packet.data)
	second := *packet
	second.isSecondCopy = true
	if chosen != nil && hedge.aggregate == egress.aggregate { // The packet has been admitted there.
		w.stampPacket(egress, chosen, &second)
	} else {
		w.sendSecondCopy(hedge, &second)
	}
}

// forwardSecondCopy is the ingress for an edge whose active PoP is silent.
func (w *worker) forwardSecondCopy(source *attachedSite, packet *classifiedPacket) drop.Reason {
	packet.isSecondCopy = true
	for _, id := range w.config.policy.Site(source.id).PoPs {
		if id != w.node.id && packet.silentPoP == 0 {
			packet.silentPoP = id
		}
	}
	if egress, ok := w.selectHedgeEgress(packet); ok {
		return w.sendSecondCopy(egress, packet)
	}
	return drop.SiteUnreachable
}

func (w *worker) sendSecondCopy(egress egressChoice, packet *classifiedPacket) drop.Reason {
	if egress.aggregate == nil {
		return w.deliverLocally(packet)
	}
	return w.admitPacket(egress, packet)
}

// selectHedgeEgress returns the destination site's PoP that has the route with the least risk.
func (w *worker) selectHedgeEgress(packet *classifiedPacket) (best egressChoice, ok bool) {
	site, bestRisk := packet.destination.ID, failover.SilentLink
	for _, id := range packet.destination.PoPs {
		egress, isRefuted, _ := w.evaluateEgress(packet, id, 0)
		risk := failover.SilentLink
		switch {
		case isRefuted:
		case id == w.node.id && !w.node.sites.find(site).isSilent():
			risk = failover.NoRisk
		case id != w.node.id && !w.node.tracker.IsSiteSilent(w.Now(), id, site):
			_, risk = w.node.tracker.SelectHedge(w.Now(), egress.routes, &egress.routes.Routes[0], packet.silentPoP)
		}
		if risk < bestRisk {
			best, bestRisk = egress, risk
		}
		if risk == failover.NoRisk {
			break
		}
	}
	return best, bestRisk < failover.SilentLink
}
