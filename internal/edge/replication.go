package edge

import (
	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/wire"
)

// sendCopies sends packet to the active PoP, and a copy to the standby one if the flow is hedged or diverted.
func (s *sender) sendCopies(active *popLink, treatment wire.Treatment, packet wire.Packet) {
	standbyTreatment := treatment
	if treatment&wire.TreatmentExpedited != 0 && active.getPeer().Selection().IsUnresponsive() {
		standbyTreatment |= wire.TreatmentHedged
	}
	if standbyTreatment&wire.StandbyTreatments == 0 {
		if second := s.node.secondMember.Load(); second != nil && treatment&wire.TreatmentDuplicated != 0 {
			s.TagPacket(&packet)
			packet.Tag.IsDivergent = true
			s.SendOnUplinks(&second.peers, treatment|wire.TreatmentSecondCopy, packet)
		}
		s.SendOnUplinks(&active.peers, treatment, packet)
		return
	}
	if standby := s.node.standby.Load(); standby != nil && standby != active && standby.getPeer().Selection().State() > health.Suspect {
		if treatment&wire.TreatmentDiverted != 0 {
			standbyTreatment, treatment = treatment&^wire.StandbyTreatments, treatment|wire.TreatmentSecondCopy
		} else {
			standbyTreatment |= wire.TreatmentSecondCopy
		}
		s.TagPacket(&packet)
		packet.Tag.IsDivergent = true
		s.SendOnUplinks(&standby.peers, standbyTreatment, packet)
	}
	s.SendOnUplinks(&active.peers, treatment, packet)
}
