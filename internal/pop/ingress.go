package pop

import (
	"encoding/binary"

	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/ippacket"
	"vasterline.dev/vasterline/internal/mesh"
	"vasterline.dev/vasterline/internal/policy"
	"vasterline.dev/vasterline/internal/pop/failover"
	"vasterline.dev/vasterline/internal/session"
	"vasterline.dev/vasterline/internal/wire"
)

// classifiedPacket is a customer packet that policy has allowed.
type classifiedPacket struct {
	// data may start with a hedge tag.
	data        []byte
	flowLabel   uint32
	destination *policy.Site
	class       *policy.Class
	// The second copy of a hedged packet avoids silentPoP, unless that is 0.
	isSecondCopy bool
	silentPoP    wire.PoPID
}

func getTreatment(service wire.Service, copyCount int) wire.Treatment {
	var treatment wire.Treatment
	if service == wire.ServiceExpedited {
		treatment |= wire.TreatmentExpedited
	}
	if copyCount > 1 {
		treatment |= wire.TreatmentDuplicated
	}
	return treatment
}

// handleSitePacket is the ingress. The tenant comes from the session, never from the packet.
func (w *worker) handleSitePacket(source *attachedSite, peer *mesh.Peer, value []byte) drop.Reason {
	record, reason := peer.AcceptPacket(value)
	if reason != drop.None {
		return reason
	}
	_, untagged := wire.CutHedgeTag(record.Packet)
	packet, reason := w.classifyPacket(source, untagged)
	if reason != drop.None {
		return reason
	}
	packet.data = record.Packet
	// A drain may be complete before the edge's next probe would tell it to leave.
	if (w.config.isDrained || !w.node.isReadyAt(w.Now())) && w.replies.allow(w.Now(), replyKey{kind: replyStatus, recipient: uint32(source.id)}) {
		w.sendAccessStatus(source)
	}
	return w.forwardPacket(source, &packet, record.Treatment)
}

// forwardPacket is the part of the ingress that edges and WireGuard routers share. received is
// the treatment that the site has given the packet.
func (w *worker) forwardPacket(source *attachedSite, packet *classifiedPacket, received wire.Treatment) drop.Reason {
	treatment := getTreatment(packet.class.Service, packet.class.Copies)
	source.recordPacket(w.Now())
	if !w.applySiteRate(source, packet) {
		return drop.RateLimit
	}
	if received&wire.TreatmentSecondCopy != 0 {
		return w.forwardSecondCopy(source, packet)
	}
	egress, ok := w.selectEgress(packet)
	hint := wire.FlowHint{FlowLabel: packet.flowLabel, Treatment: treatment}
	if w.shouldDivert(source, egress, packet.class) {
		hint.Treatment |= wire.TreatmentDiverted
	}
	if hint.Treatment != received && w.replies.allow(w.Now(), replyKey{replyFlowHint, uint32(source.id), packet.flowLabel}) {
		w.sendSiteMessage(source.getPeer(), hint, nil)
	}
	if received&wire.TreatmentDiverted != 0 {
		return drop.None
	}
	if !ok {
		return drop.NotReady
	}
	w.counters[stageIngress].add(len(packet.data))
	if egress.aggregate == nil {
		if packet.class.Service == wire.ServiceExpedited && w.node.sites.find(packet.destination.ID).isSilent() {
			w.hedgePacket(egress, nil, packet)
		}
		return w.deliverLocally(packet)
	}
	return w.admitPacket(egress, packet)
}

// deliverLocally is for a packet whose ingress is also its egress.
func (w *worker) deliverLocally(packet *classifiedPacket) drop.Reason {
	destination := w.node.sites.find(packet.destination.ID)
	destination.recordIngress(w.node.id)
	return w.deliverPacket(destination, getTreatment(packet.class.Service, packet.class.Copies), packet.data)
}

func (w *worker) classifyPacket(source *attachedSite, data []byte) (classifiedPacket, drop.Reason) {
	if !ippacket.Parse(data, &w.flow) {
		return classifiedPacket{}, drop.MalformedPacket
	}
	label := w.flow.Label(source.id)
	switch decision := w.decisions.Classify(w.config.policy, source.id, &w.flow, label); decision.Verdict {
	case policy.Forward:
		return classifiedPacket{data: data, flowLabel: label, destination: decision.Destination, class: decision.Class}, drop.None
	case policy.NoRoute:
		w.sendICMPError(source, data, ippacket.NoRoute())
		return classifiedPacket{}, drop.NoRoute
	case policy.Denied:
		w.sendICMPError(source, data, ippacket.Prohibited())
		return classifiedPacket{}, drop.Denied
	}
	return classifiedPacket{}, drop.SpoofedSource
}

func (w *worker) sendICMPError(source *attachedSite, cause []byte, reason ippacket.ICMPError) {
	if !w.replies.allow(w.Now(), replyKey{kind: replyICMP, recipient: uint32(source.id)}) {
		return
	}
	var ok bool
	if w.scratch, ok = ippacket.AppendICMPError(w.scratch[:0], cause, reason); ok {
		w.sendSitePacket(source, 0, w.scratch)
	}
}

// stampPacket seals each copy of packet for the egress and sends it along its list.
func (w *worker) stampPacket(egress egressChoice, chosen *failover.Route, packet *classifiedPacket) drop.Reason {
	keys := egress.aggregate.egress.peer.CurrentSession()
	if keys == nil {
		return drop.NoSession
	}
	stamp := wire.Stamp{
		Epoch:     egress.routes.Table.Epoch,
		FlowLabel: packet.flowLabel,
		Class:     egress.routes.Class,
		Kind:      wire.PayloadPacket,
		Service:   packet.class.Service,
	}
	payloadID, reason := keys.NewPayloadID(w.Lane(stamp.Service == wire.ServiceExpedited)), drop.UnknownPoP
	if packet.isSecondCopy {
		stamp.Copy = 1
		stamp.Segments, _ = w.node.tracker.SelectHedge(w.Now(), egress.routes, chosen, packet.silentPoP)
		return w.sealCopy(&stamp, keys, payloadID, packet)
	}
	if stamp.Service == wire.ServiceExpedited && w.isRouteSilent(&chosen.Copies[0], packet) {
		w.hedgePacket(egress, chosen, packet)
	}
	copyCount := packet.class.Copies
	if tag, _ := wire.CutHedgeTag(packet.data); tag != 0 { // Its second copy is under way.
		copyCount = 1
	}
	for copyNumber, candidate := range chosen.Copies[:copyCount] {
		stamp.Segments, stamp.Copy = candidate.Segments, uint8(copyNumber)
		copyReason := w.sealCopy(&stamp, keys, payloadID, packet)
		if reason = max(reason, copyReason); copyReason != drop.None { // drop.None is the greatest.
			continue
		}
		if probe, isDue := w.node.tracker.RecordUse(w.Now(), candidate.Target, stamp.Service); isDue {
			w.sendRequest(candidate.Segments, stamp.Service, probe)
		}
	}
	return reason
}

func (w *worker) sealCopy(stamp *wire.Stamp, keys *session.Session, payloadID wire.PayloadID, packet *classifiedPacket) drop.Reason {
	header, payload, reason := w.beginRouted(stamp, wire.DestinationSize+len(packet.data)+wire.TagSize)
	if header != nil {
		binary.BigEndian.PutUint32(payload, uint32(packet.destination.Tenant))
		binary.BigEndian.PutUint32(payload[4:], uint32(packet.destination.ID))
		copy(payload[wire.DestinationSize:], packet.data)
		header.SetPayloadID(payloadID)
		w.EndSealedRecord(keys)
	}
	return reason
}

// beginRouted starts a record with stamp on the first hop of its list. header is nil if that hop
// leads to no known PoP, or is too full for bulk.
func (w *worker) beginRouted(stamp *wire.Stamp, payloadSize int) (header wire.RouteHeader, payload []byte, reason drop.Reason) {
	next := w.config.findNeighbor(stamp.Segments[1].PoP())
	if next == nil {
		return nil, nil, drop.UnknownPoP
	}
	var buffer [wire.MaxRouteHeaderSize]byte
	encoded := stamp.Encode(buffer[:])
	hop := w.selectHop(next, encoded)
	if !w.admitsPacket(next, encoded, hop) {
		return nil, nil, drop.UtilizationLimit
	}
	value := w.BeginRecord(hop, wire.RecordRouted, len(encoded)+payloadSize)
	headerSize := copy(value, encoded)
	return value[:headerSize], value[headerSize:], drop.None
}
