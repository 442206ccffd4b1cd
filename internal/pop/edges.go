package pop

import (
	"slices"

	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/mesh"
	"vasterline.dev/vasterline/internal/session"
	"vasterline.dev/vasterline/internal/wire"
)

// hasEdge is false for the site of a WireGuard router.
func (s *attachedSite) hasEdge() bool { return s.tunnel == nil }

// getActiveEdge returns the uplinks of the edge that gets the site's packets.
func (s *attachedSite) getActiveEdge() *mesh.UplinkSet { return &s.edges[0] }

// getPeer returns the best uplink of the active edge. It is nil only for a WireGuard router.
func (s *attachedSite) getPeer() *mesh.Peer { return s.getActiveEdge().GetBestPeer() }

// allPeers yields each uplink of each edge.
func (s *attachedSite) allPeers(yield func(*mesh.Peer) bool) {
	for index := range s.edges {
		for _, peer := range s.edges[index].ListPeers() {
			if !yield(peer) {
				return
			}
		}
	}
}

func (s *attachedSite) rankUplinks() {
	for index := range s.edges {
		s.edges[index].RankPeers()
	}
}

// handleEdgeStatus checks the uplinks that the sender's edge has lost, before a packet is lost on them.
func (s *attachedSite) handleEdgeStatus(sender *mesh.Peer, value []byte) drop.Reason {
	status, ok := wire.ParseEdgeStatus(value)
	if !ok {
		return drop.Malformed
	}
	for index := range s.edges {
		if slices.Contains(s.edges[index].ListPeers(), sender) {
			s.edges[index].CheckUplinks(^status.WorkingUplinks)
		}
	}
	return drop.None
}

// admitUplink accepts the edge of any site, not only of those assigned here: an edge that was
// offline while its site moved learns its new PoPs from the old ones.
func (n *Node) admitUplink(publicKey session.PublicKey, uplink wire.Uplink) *mesh.Peer {
	n.configMutex.Lock()
	defer n.configMutex.Unlock()
	current := n.snapshot.Load()
	site := current.policy.SiteByKey(publicKey)
	if site == nil {
		return nil
	}
	attached := n.sites.find(site.ID)
	isNew := attached == nil || !attached.hasEdge()
	if isNew {
		attached = &attachedSite{id: site.ID}
	}
	peer := n.mesh.NewUplinkPeer(publicKey, uplink, mesh.RoleSite, attached)
	attached.edges[0].AddPeer(peer)
	if isNew {
		n.attachSite(attached, site)
	}
	peer.Configure(&current.ports)
	return peer
}

// detachUplink detaches the site with its last uplink. That one stays in its set, because a worker
// may still hold the site. The caller holds configMutex.
func (n *Node) detachUplink(peer *mesh.Peer) {
	site := peer.Owner.(*attachedSite)
	if slices.Equal(slices.Collect(site.allPeers), []*mesh.Peer{peer}) {
		n.detachSite(site)
		return
	}
	for index := range site.edges {
		site.edges[index].RemovePeer(peer)
	}
	n.mesh.RemovePeer(peer)
}
