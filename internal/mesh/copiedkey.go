package mesh

import (
	"cmp"
	"errors"
	"time"

	"vasterline.dev/vasterline/internal/session"
)

// A new run of a peer displaces the previous one at once, because that is how a restart looks. A run that
// returns after it was displaced proves that two hosts have the peer's key. See journal/copied-identities.md.

const (
	copyCheckInterval = time.Second
	// copyMemory covers several lost retransmissions of a refused host.
	copyMemory = 5 * time.Second
)

// keyCopy is the run of a peer that the current one has displaced. It is guarded by Peer.mutex.
type keyCopy struct {
	bootID uint32
	// refusedAt is 0 until the run has returned.
	refusedAt time.Duration
}

// refuseNewCopy reports whether opened, which is about to be confirmed, must not displace the current session.
// An initiation alone proves nothing, because it can be replayed.
func (p *Peer) refuseNewCopy(now time.Duration, opened *peerSession) bool {
	if opened.createdAt <= p.ConnectedAt() || !p.refuseCopy(now, opened.Remote) {
		return false
	}
	p.removeSessions(func(s *peerSession) bool { return s == opened })
	return true
}

// refuseKnownCopy reports whether an initiation with hello must get no response.
func (p *Peer) refuseKnownCopy(hello session.Hello) (isRefused bool) {
	p.updateLink(func() { isRefused = p.keyCopy.refusedAt != 0 && p.refuseCopy(p.node.Now(), hello) })
	return isRefused
}

// refuseCopy prefers the same host on every node, for as long as it answers. Of two PoPs that is the one at
// the declared addresses, because no other can have a working link. Of two edges it is the one that started first.
func (p *Peer) refuseCopy(now time.Duration, hello session.Hello) bool {
	current := p.current.Load()
	if current == nil || hello.BootID != p.keyCopy.bootID || hello.BootID == current.Remote.BootID || !isWorking(p) ||
		p.role == RoleSite && cmp.Or(cmp.Compare(hello.StartTime, current.Remote.StartTime), cmp.Compare(hello.BootID, current.Remote.BootID)) < 0 {
		return false
	}
	if now-p.keyCopy.refusedAt >= copyCheckInterval {
		p.keyCopy.refusedAt = now
		p.link.CheckPaths() // Nothing else probes an idle edge.
	}
	return true
}

// HasCopiedKey reports whether this node is refusing a second host with the peer's key.
func (p *Peer) HasCopiedKey() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.keyCopy.refusedAt != 0 && p.node.Now()-p.keyCopy.refusedAt < copyMemory
}

// IsRefusedAsCopy reports whether the node's peers prefer another host with its key. A refusal can be forged,
// so it counts only while no link works.
func (n *Node) IsRefusedAsCopy() (isRefused bool) {
	for _, peer := range n.listPeers() {
		if isWorking(peer) {
			return false
		}
		isRefused = isRefused || errors.Is(peer.GetHandshakeError(), errCopiedKey)
	}
	return isRefused
}
