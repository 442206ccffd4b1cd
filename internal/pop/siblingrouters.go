package pop

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/mesh"
	"vasterline.dev/vasterline/internal/pop/wireguard"
	"vasterline.dev/vasterline/internal/session"
	"vasterline.dev/vasterline/internal/wire"
)

// A WireGuard router has a tunnel to one member only. That member lists it to the others, which hand it
// the site's packets over the LAN. No other customer packet crosses two members of a PoP.

const (
	routerListInterval = time.Second
	routerListLifetime = 4 * routerListInterval
	// routerListSize fits a datagram on an MTU-limited path.
	routerListSize = 800
)

// routerTunnel leads to a WireGuard router.
type routerTunnel interface {
	GetPublicKey() session.PublicKey
	GetState() health.State
	GetLocalIndex() int
	SendPacket(packet []byte) drop.Reason
	Close()
}

// siblingTunnel is the routerTunnel of a router that is attached to another member.
type siblingTunnel struct {
	site      wire.SiteID
	publicKey session.PublicKey
	owner     *memberLink
	// worker sends all packets of the site, in order.
	worker   *worker
	listedAt atomic.Int64
}

func (t *siblingTunnel) GetPublicKey() session.PublicKey { return t.publicKey }

func (t *siblingTunnel) GetState() health.State { return t.owner.peer.Selection().State() }

func (*siblingTunnel) GetLocalIndex() int { return -1 }

func (*siblingTunnel) Close() {}

func (t *siblingTunnel) SendPacket(packet []byte) drop.Reason {
	value := append(wire.AppendMessage(nil, wire.RouterPacket{Site: t.site}), packet...)
	t.worker.submitTask(func() {
		provider := t.owner.peer.Selection().SelectProvider(wire.AnyProvider, 0)
		t.worker.SendRecord(mesh.Hop{Peer: t.owner.peer, Provider: provider, IsTraffic: true}, wire.RecordMessage, value)
	})
	return drop.None
}

// findOwnTunnel returns nil unless the site's router is attached to this member. s may be nil.
func (s *attachedSite) findOwnTunnel() (tunnel *wireguard.Tunnel) {
	if s != nil {
		tunnel, _ = s.tunnel.(*wireguard.Tunnel)
	}
	return tunnel
}

// announceRouters also removes the routers that no member lists any more. The caller holds configMutex.
func (n *Node) announceRouters(now time.Duration) {
	var ready wire.MemberSet
	for index := range n.siblings.members.GetView().Working.All {
		if n.siblings.members.GetStatus(index).IsReady {
			ready.Add(index)
		}
	}
	if !n.self.isRouterListDue.Swap(false) && ready == n.self.listedSiblings && now-n.self.routersListedAt < routerListInterval {
		return
	}
	n.self.routersListedAt, n.self.listedSiblings = now, ready
	var list []byte
	for site := range n.sites.all {
		if remote, ok := site.tunnel.(*siblingTunnel); ok && now-time.Duration(remote.listedAt.Load()) > routerListLifetime {
			n.detachSite(site)
		} else if site.findOwnTunnel() != nil && site.getState() > health.Suspect {
			list = binary.BigEndian.AppendUint32(list, uint32(site.id))
		}
	}
	n.workers[0].submitRouterList(list)
}

func (w *worker) submitRouterList(list []byte) {
	for part := range slices.Chunk(list, routerListSize) {
		for sibling := range w.node.siblings.allLinks {
			w.submitTask(func() { w.sendDirectMessage(sibling.peer, wire.RouterList{}, part) })
		}
	}
}

// attachSiblingRouter replaces only a way to the site that has stopped working.
func (n *Node) attachSiblingRouter(owner *memberLink, id wire.SiteID) {
	site, attached := n.snapshot.Load().policy.Site(id), n.sites.find(id)
	if site == nil || site.PublicKeys[0] == [32]byte{} {
		return
	}
	if attached.getState() <= health.Suspect {
		attached = &attachedSite{id: id, tunnel: &siblingTunnel{site: id, publicKey: site.PublicKeys[0], owner: owner, worker: n.selectSiteWorker(id)}}
		n.attachSite(attached, site)
	}
	if tunnel, ok := attached.tunnel.(*siblingTunnel); ok && tunnel.owner == owner {
		tunnel.listedAt.Store(int64(n.mesh.Now()))
	}
}

func (w *worker) handleRouterList(sender *memberLink, list []byte) drop.Reason {
	if len(list)%4 != 0 {
		return drop.Malformed
	}
	attachAndUnlock := func(ids []byte) {
		defer w.node.configMutex.Unlock()
		for id := range slices.Chunk(ids, 4) {
			w.node.attachSiblingRouter(sender, wire.SiteID(binary.BigEndian.Uint32(id)))
		}
	}
	if w.node.configMutex.TryLock() {
		attachAndUnlock(list)
	} else { // A worker must not wait for a large configuration update.
		go func(ids []byte) {
			w.node.configMutex.Lock()
			attachAndUnlock(ids)
		}(slices.Clone(list))
	}
	return drop.None
}

// deliverSiblingPacket sends a packet that another member has checked to the router of site.
func (w *worker) deliverSiblingPacket(site wire.SiteID, packet []byte) drop.Reason {
	tunnel := w.node.sites.find(site).findOwnTunnel()
	if tunnel == nil || len(packet) > wireguard.MTU {
		return drop.SiteUnreachable
	}
	w.counters[stageEgress].add(len(packet))
	return tunnel.SendPacket(packet)
}
