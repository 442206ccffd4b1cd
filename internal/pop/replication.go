package pop

import (
	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/policy"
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
	key := replyKey{replySilence, header.Ingress().Pack()<<16 | uint32(notice.Next), uint32(notice.Site)}
	if header.Kind() == wire.PayloadPacket && header.Service() == wire.ServiceExpedited && w.replies.allow(w.Now(), key) {
		w.notifyIngress(header, notice)
	}
}

// isRouteSilent reports whether packet would cross a silent link on candidate, or after it.
func (w *worker) isRouteSilent(candidate *failover.Candidate, packet *classifiedPacket) bool {
	return candidate.Target.IsSilent(w.Now()) || w.node.tracker.IsSiteSilent(w.Now(), candidate.Segments.Egress(), packet.destination.ID)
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
			_, risk = w.node.tracker.SelectHedge(w.Now(), egress.routes, &egress.routes.Routes[0], packet.avoidedPoP)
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

// markSecondCopy notes that the edge has sent the first copy of packet to another machine.
func (w *worker) markSecondCopy(source *attachedSite, packet *classifiedPacket, received wire.Treatment) {
	packet.copyNumber = 1
	for _, id := range w.config.policy.Site(source.id).PoPs {
		if received&wire.TreatmentHedged != 0 && id != w.node.id && packet.avoidedPoP == 0 {
			packet.avoidedPoP = id
		}
	}
}

// correctTreatment sends a hint if the edge has not given packet the expected treatment. The standby
// PoP of a hedged packet leaves that to the active one.
func (w *worker) correctTreatment(source *attachedSite, packet *classifiedPacket, received, expected wire.Treatment) {
	if received&^wire.TreatmentSecondCopy != expected && packet.avoidedPoP == 0 && w.replies.allow(w.Now(), replyKey{replyFlowHint, uint32(source.id), packet.flowLabel}) {
		w.sendSiteMessage(source.getPeer(), wire.FlowHint{FlowLabel: packet.flowLabel, Treatment: expected}, nil)
	}
}

func (w *worker) selectStandbyTreatment(source *attachedSite, egress egressChoice, class *policy.Class) wire.Treatment {
	if w.shouldDivert(source, egress, class) {
		return wire.TreatmentDiverted
	}
	return 0
}

// sendCopies replicates packet as its class and the health of chosen require. chosen is nil if the egress is this PoP.
func (w *worker) sendCopies(egress egressChoice, chosen *failover.Route, packet *classifiedPacket) drop.Reason {
	var copies [2]failover.Candidate
	isSilent := w.node.sites.find(packet.destination.ID).isSilent()
	if chosen != nil {
		copies, isSilent = chosen.Copies, w.isRouteSilent(&chosen.Copies[0], packet)
	}
	first, hasSecond := copies[0], packet.class.Copies > 1 && copies[1].Target != nil
	switch {
	case packet.avoidedPoP != 0 || isSilent && packet.class.Service == wire.ServiceExpedited:
		if hedge, ok := w.selectHedgeEgress(packet); ok {
			var segments wire.SegmentList
			if hedge.routes != nil {
				segments, _ = w.node.tracker.SelectHedge(w.Now(), hedge.routes, &hedge.routes.Routes[0], packet.avoidedPoP)
			}
			w.TagPacket(&packet.Packet)
			packet.Tag.IsDivergent = packet.Tag.IsDivergent || hedge.aggregate != egress.aggregate
			if reason := w.sendCopy(hedge, segments, 1, packet); packet.avoidedPoP != 0 {
				return reason
			}
			w.CountHedgedPacket()
		}
	case hasSecond && packet.Tag.IsDivergent:
		first = copies[packet.copyNumber]
	case hasSecond:
		w.TagPacket(&packet.Packet)
		packet.Tag.IsDivergent = egress.aggregate.egress.members.GetView().Eligible.Len() > 1
		return max(w.sendProbedCopy(egress, first, 0, packet), w.sendProbedCopy(egress, copies[1], 1, packet)) // drop.None is the greatest.
	}
	return w.sendProbedCopy(egress, first, packet.copyNumber, packet)
}

// sendProbedCopy adds the route's probe to the datagram if one is due.
func (w *worker) sendProbedCopy(egress egressChoice, candidate failover.Candidate, copyNumber uint8, packet *classifiedPacket) drop.Reason {
	reason := w.sendCopy(egress, candidate.Segments, copyNumber, packet)
	if reason == drop.None && candidate.Target != nil {
		if probe, isDue := w.node.tracker.RecordUse(w.Now(), candidate.Target, packet.class.Service); isDue {
			w.sendRequest(candidate.Segments, packet.class.Service, probe)
		}
	}
	return reason
}
