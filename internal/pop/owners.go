package pop

import (
	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/wire"
)

// Customer packets between two PoPs travel between one pair of members, the owners of that pair of PoPs.
// The other members reach their owner over the LAN, once per PoP.

// selectOwnerLink returns the link to the local owner of next or, from that owner, to the remote one.
func (w *worker) selectOwnerLink(next *neighbor, header wire.RouteHeader) *memberLink {
	if next == nil || header.Kind() != wire.PayloadPacket {
		return selectNextLink(next, header)
	}
	if owner := w.node.siblings.selectLink(uint32(next.id), header.Copy()); owner != nil {
		return owner
	}
	return next.selectLink(uint32(w.node.id), header.Copy())
}

// handleSiblingRouted never sends to another member, so disagreement about owners cannot loop a packet.
func (w *worker) handleSiblingRouted(header wire.RouteHeader, payload, value []byte) drop.Reason {
	nextID := header.Segment(header.Index()).PoP()
	if nextID == w.node.id {
		return w.terminateRoute(header, payload)
	}
	next := w.config.findNeighbor(nextID)
	if next == nil {
		return drop.UnknownPoP
	}
	return w.sendRouted(next.selectLink(uint32(w.node.id), header.Copy()), header, value)
}

func (w *worker) sendRouted(next *memberLink, header wire.RouteHeader, value []byte) drop.Reason {
	if next == nil {
		return drop.UnknownPoP
	}
	w.SendRecord(w.selectHop(next, header), wire.RecordRouted, value)
	return drop.None
}
