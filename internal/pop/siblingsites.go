package pop

import (
	"maps"
	"sync"
	"time"

	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/ippacket"
	"vasterline.dev/vasterline/internal/mesh"
	"vasterline.dev/vasterline/internal/pop/failover"
	"vasterline.dev/vasterline/internal/wire"
)

// An ingress chooses the egress member without knowing which members reach the site. So a member that has lost
// its link to an edge asks its siblings, and sends the site's packets over the LAN to one that has not.

// maxConfirmationAge is under the time that a link takes to fail, so a sibling's acknowledgement is from after that
// failure. An idle link to a dead edge looks healthy.
const maxConfirmationAge = 500 * time.Millisecond

// siblingSites holds, for each site that this member does not reach, a sibling that does.
type siblingSites struct {
	mutex  sync.RWMutex
	bySite map[wire.SiteID]siblingSite
}

type siblingSite struct {
	sibling *memberLink
	grade   failover.Grade
}

// findSiblingSite returns the zero value unless a working sibling has reported a link to the site.
func (n *Node) findSiblingSite(id wire.SiteID) siblingSite {
	n.siblingSites.mutex.RLock()
	defer n.siblingSites.mutex.RUnlock()
	if found := n.siblingSites.bySite[id]; found.sibling != nil && n.siblings.members.GetView().Working.Contains(found.sibling.index) {
		return found
	}
	return siblingSite{}
}

// pruneSiblingSites removes the sites that are deleted, or that this member reaches again.
func (n *Node) pruneSiblingSites(config *snapshot) {
	n.siblingSites.mutex.Lock()
	defer n.siblingSites.mutex.Unlock()
	maps.DeleteFunc(n.siblingSites.bySite, func(id wire.SiteID, _ siblingSite) bool {
		return config.policy.Site(id) == nil || !n.needsSibling(n.sites.find(id))
	})
}

// needsSibling takes nil for a site that is not attached.
func (n *Node) needsSibling(site *attachedSite) bool {
	return n.hasSiblings() && site.getState() == health.Down
}

// gradeAccess grades the way from this member to the site id, which is attached or nil.
func (w *worker) gradeAccess(id wire.SiteID, attached *attachedSite) failover.Grade {
	if !w.node.needsSibling(attached) {
		return w.gradeOwnAccess(attached)
	}
	if w.isNoticeDue(noticeSiteQuery, 0, uint32(id)) {
		for sibling := range w.node.siblings.allLinks {
			w.sendDirectSiteMessage(sibling.peer, id, wire.SiteQuery{Site: id})
		}
	}
	if found := w.node.findSiblingSite(id); found.sibling != nil {
		return found.grade
	}
	return w.gradeOwnAccess(attached)
}

// answerSiteQuery probes a link that only looks healthy, and leaves the reply to the next query.
func (w *worker) answerSiteQuery(sender *memberLink, id wire.SiteID) {
	site := w.node.sites.find(id)
	if site == nil || !site.hasEdge() || w.node.isCatchingUp(w.Now()) {
		return
	}
	peer, grade := site.getPeer(), site.getGrade()
	if grade.IsWorking() {
		peer.ProbeUnlessConfirmed(w.Now()-maxConfirmationAge/4, peer.Selection().SelectProvider(wire.AnyProvider, 0))
		if w.Now()-peer.GetConfirmedTime() > maxConfirmationAge {
			return
		}
	}
	w.sendDirectSiteMessage(sender.peer, id, wire.SiteReply{Site: id, Fault: grade.Fault, Doubt: grade.Doubt})
}

func (w *worker) handleSiteReply(sender *memberLink, reply wire.SiteReply) {
	known, table := w.node.findSiblingSite(reply.Site), &w.node.siblingSites
	reported := siblingSite{sender, failover.Grade{Fault: reply.Fault, Doubt: reply.Doubt}.Join(failover.NewGrade(health.NoFault))}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	switch {
	case known.sibling == sender && reply.Fault == health.ReportedDown:
		delete(table.bySite, reply.Site)
	case known.sibling == sender || reported.grade.IsWorking() && !known.grade.IsWorking():
		table.bySite[reply.Site] = reported
	}
}

// deliverToSite is deliverPacket, at a sibling if only that reaches the site. attached may be nil.
func (w *worker) deliverToSite(attached *attachedSite, delivery wire.SitePacket, packet wire.Packet) drop.Reason {
	sibling := attached.findTunnelOwner()
	if w.node.needsSibling(attached) {
		sibling = w.node.findSiblingSite(delivery.Site).sibling
	}
	if sibling == nil {
		return w.deliverPacket(attached, delivery, packet)
	}
	w.counters[stageTransit].add(len(packet.Data))
	hop := mesh.Hop{
		Peer: sibling.peer, Provider: sibling.peer.Selection().SelectProvider(wire.AnyProvider, 0),
		IsTraffic: true, IsExpedited: delivery.Treatment&wire.TreatmentExpedited != 0,
	}
	value := w.BeginRecord(hop, wire.RecordMessage, wire.SitePacketSize+packet.Size())
	delivery.Encode(value)
	packet.Encode(value[wire.SitePacketSize:])
	w.EndRecord()
	return drop.None
}

// handleSiblingSitePacket delivers a packet that sender has checked. It never passes it on to a third member.
func (w *worker) handleSiblingSitePacket(sender *memberLink, encoded []byte) drop.Reason {
	var delivery wire.SitePacket
	var packet wire.Packet
	if !delivery.Decode(encoded) || !packet.Decode(encoded[wire.SitePacketSize:]) || !ippacket.Parse(packet.Data, &w.flow) {
		return drop.MalformedPacket
	}
	site := w.node.sites.find(delivery.Site)
	if site.findTunnelOwner() != nil {
		return drop.SiteUnreachable
	}
	if site == nil && w.isNoticeDue(noticeSiteQuery, 1+uint32(sender.index), uint32(delivery.Site)) { // Its queries get no reply.
		w.sendDirectSiteMessage(sender.peer, delivery.Site, wire.SiteReply{Site: delivery.Site, Fault: health.ReportedDown})
	}
	return w.deliverPacket(site, delivery, packet)
}
