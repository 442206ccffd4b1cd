package store

import "time"

// popContactTimeout is how long a leader may reach fewer PoPs than a follower. It exceeds the time that PoPs need to reconnect.
const popContactTimeout = 3 * time.Second

// PoPContact is the share of the PoPs that are connected to a replica. It is coarse because each change costs a hello.
type PoPContact uint8

// The values of PoPContact, in ascending order.
const (
	NoPoPs PoPContact = iota
	SomePoPs
	MostPoPs
)

// tickPoPContact transfers the leadership to a replica that more PoPs reach, because only a leader can repair their routes.
func (s *Store) tickPoPContact() {
	if s.options.GetPoPContact == nil {
		return
	}
	if contact := s.options.GetPoPContact(); contact != s.popContact {
		s.popContact = contact
		s.storeHello(s.getMembership())
	}
	var successor *peer
	for _, p := range s.peers {
		if p.isReachable() && p.header.IsEligible && !p.isStalled() && p.popContact > s.popContact && (successor == nil || p.popContact > successor.popContact) {
			successor = p
		}
	}
	if s.state != StateLeader || successor == nil {
		s.bestPoPContactTime = time.Now()
	} else if time.Since(s.bestPoPContactTime) >= popContactTimeout {
		s.options.Logger.Warn("transferring the leadership to a replica that more PoPs reach", "replica", successor.member.Name)
		s.bestPoPContactTime = time.Now()
		s.node.TransferLeader(successor.member.ID)
	}
}
