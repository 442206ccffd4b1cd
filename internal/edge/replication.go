package edge

import (
	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/wire"
)

// sendCopies sends packet to the active PoP. While that is unresponsive or asks for it, an expedited
// packet is hedged with a second copy to the standby PoP, and any other packet goes there instead.
func (s *sender) sendCopies(active *popLink, hint cachedHint, packet wire.Packet) {
	// In a split, either PoP may be the only one that reaches the destination.
	treatment, needsBothPoPs := hint.treatment, !hint.isCurrent && hint.treatment&wire.StandbyTreatments == 0 && active.isSplit.Load()
	var standby *popLink
	if needsBothPoPs || treatment&wire.StandbyTreatments != 0 || active.peers.IsUnresponsive() {
		standby = s.node.findWorkingStandby(active)
	}
	secondMember := s.node.secondMember.Load()
	switch {
	case active.getPeer().Selection().State() == health.Down:
		// No PoP answers, but the line may still work outbound, and only one of them may have kept its session.
		if other := s.node.standby.Load(); other != nil && other != active {
			s.sendDivergentCopy(other, treatment&^wire.TreatmentDiverted|wire.TreatmentFallback|wire.TreatmentSecondCopy, &packet)
		}
	case standby != nil && treatment&wire.TreatmentDiverted != 0:
		s.sendDivergentCopy(standby, treatment&^wire.StandbyTreatments, &packet)
		treatment |= wire.TreatmentSecondCopy
	case standby != nil && needsBothPoPs:
		treatment |= wire.TreatmentHedged // The active PoP answers that with a hint.
		s.sendDivergentCopy(standby, treatment|wire.TreatmentSecondCopy, &packet)
	case standby != nil && treatment&wire.TreatmentExpedited != 0:
		s.sendDivergentCopy(standby, treatment|wire.TreatmentHedged|wire.TreatmentSecondCopy, &packet)
		s.CountHedgedPacket()
	case standby != nil && standby.isReady.Load():
		active = standby
	case secondMember != nil && treatment&wire.TreatmentDuplicated != 0:
		s.sendDivergentCopy(secondMember, treatment|wire.TreatmentSecondCopy, &packet)
	}
	s.SendOnUplinks(&active.peers, treatment, packet)
}

func (s *sender) sendDivergentCopy(recipient *popLink, treatment wire.Treatment, packet *wire.Packet) {
	s.TagPacket(packet)
	packet.Tag.IsDivergent = true
	s.SendOnUplinks(&recipient.peers, treatment, *packet)
}

// findWorkingStandby returns nil if there is none other than active.
func (n *Node) findWorkingStandby(active *popLink) *popLink {
	if standby := n.standby.Load(); standby != nil && standby != active && standby.getPeer().Selection().State() > health.Suspect {
		return standby
	}
	return nil
}
