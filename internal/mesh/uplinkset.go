package mesh

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
)

// UplinkSet holds the links between one edge and one PoP, as either end sees them: one peer per
// uplink of the edge. It is safe for concurrent use, and the zero value is empty.
type UplinkSet struct {
	// mutex serializes the writers of ranked.
	mutex  sync.Mutex
	ranked atomic.Pointer[[]*Peer]
}

// ListPeers returns the peers, best first. The caller must not modify the result.
func (s *UplinkSet) ListPeers() []*Peer {
	if ranked := s.ranked.Load(); ranked != nil {
		return *ranked
	}
	return nil
}

// GetBestPeer returns nil if the set is empty.
func (s *UplinkSet) GetBestPeer() *Peer {
	if peers := s.ListPeers(); len(peers) > 0 {
		return peers[0]
	}
	return nil
}

// AddPeer adds the peer of another uplink.
func (s *UplinkSet) AddPeer(peer *Peer) {
	s.updatePeers(func(peers []*Peer) []*Peer { return append(peers, peer) })
}

// RemovePeer does not end the sessions of peer.
func (s *UplinkSet) RemovePeer(peer *Peer) {
	s.updatePeers(func(peers []*Peer) []*Peer {
		return slices.DeleteFunc(peers, func(other *Peer) bool { return other == peer })
	})
}

// RankPeers must follow each Handler.HandleLinkChange of a peer in the set.
func (s *UplinkSet) RankPeers() {
	if len(s.ListPeers()) > 1 {
		s.updatePeers(func(peers []*Peer) []*Peer { return peers })
	}
}

func (s *UplinkSet) updatePeers(update func([]*Peer) []*Peer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	peers := update(slices.Clone(s.ListPeers()))
	slices.SortStableFunc(peers, func(a, b *Peer) int { return cmp.Compare(b.Selection().Quality(), a.Selection().Quality()) })
	s.ranked.Store(&peers)
}
