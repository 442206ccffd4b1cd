package pop

import (
	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/link"
	"vasterline.dev/vasterline/internal/mesh"
	"vasterline.dev/vasterline/internal/wire"
)

// handleRouted processes a record from another PoP.
func (w *worker) handleRouted(sender *neighbor, value []byte) drop.Reason {
	header, payload, ok := wire.ParseRouteHeader(value)
	switch {
	case !ok || len(payload) > wire.DestinationSize+wire.MaxTaggedPacketSize+wire.TagSize:
		return drop.Malformed
	case !w.validateSegments(sender, header):
		return drop.InvalidSegmentList
	case header.Index() == header.SegmentCount()-1:
		return w.terminateRoute(header, payload)
	}
	return w.forwardRouted(header, value)
}

// validateSegments is why no packet loops. The list names no PoP twice, the packet is where the
// list says, and the only change that a PoP makes is to advance the index.
func (w *worker) validateSegments(sender *neighbor, header wire.RouteHeader) bool {
	index := header.Index()
	return header.Segment(index).PoP() == w.node.id && header.Segment(index-1).PoP() == sender.id && !header.HasRepeatedPoP()
}

// forwardRouted is transit. It reads no route table, so the packet's epoch need not be this PoP's.
func (w *worker) forwardRouted(header wire.RouteHeader, value []byte) drop.Reason {
	nextID := header.Segment(header.Index() + 1).PoP()
	next := w.config.findNeighbor(nextID)
	if next == nil || next.peer.Selection().Quality() <= link.Suspect {
		if allowsReply(header) && w.replies.allow(w.Now(), replyKey{replyHopDown, uint32(header.Segment(0).PoP()), uint32(nextID)}) {
			w.notifyIngress(header, wire.HopDown{Next: nextID})
		}
		if next == nil {
			return drop.UnknownPoP
		}
		// The packet is sent all the same, in case the alarm is false.
	} else if next.peer.Selection().IsSilent() {
		w.reportSilence(header, wire.Silence{Next: nextID})
	}
	header.AdvanceIndex()
	hop := next.selectHop(header)
	if !w.admitsPacket(next, header, hop) {
		return drop.UtilizationLimit
	}
	if header.Kind() == wire.PayloadPacket {
		w.counters[stageTransit].add(len(value) - len(header) - wire.DestinationSize - wire.TagSize)
	}
	w.SendRecord(hop, wire.RecordRouted, value)
	return drop.None
}

// selectHop returns the path to n, the current segment of header: on the preferred provider
// unless another one is in a better state.
func (n *neighbor) selectHop(header wire.RouteHeader) mesh.Hop {
	return mesh.Hop{
		Peer:        n.peer,
		Provider:    n.peer.Selection().SelectProvider(header.Segment(header.Index()).Provider(), header.Copy()),
		IsExpedited: header.Service() == wire.ServiceExpedited,
		IsTraffic:   header.Kind() == wire.PayloadPacket,
	}
}
