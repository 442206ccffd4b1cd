package publisher

import (
	controlv1 "vasterline.dev/vasterline/api/vasterline/control/v1"
	"vasterline.dev/vasterline/internal/wire"
)

// relayConfig gives a PoP the committed revision that a failed leader did not deliver. It leaves
// large updates to the next leader, whose work they would delay.
func (s *session) relayConfig() error {
	base := s.heldVersion.Load() // A PoP of version 0.2.0 reports none, and accepts updates only from a leader.
	version, term := s.options.FindLeaderlessVersion()
	if base == nil || !version.IsAfter(wire.NewConfigVersion(base)) || version == s.relayedVersion {
		return nil
	}
	s.relayedVersion = version
	getUpdateSince, _, _ := s.options.Config.PinState()
	if update := getUpdateSince(base.Generation, base.Revision); update.GetFull() || len(update.GetPut())+len(update.GetDeleted()) >= minStagedObjectCount {
		return nil
	}
	frame, err := (&configRound{signer: s.signer, term: term}).getFrame(base)
	if err == nil && s.checkFeatures(frame.usedFeatures) == nil {
		_, err = s.conn.Write(frame.data.Bytes())
	}
	return err
}

func (s *session) handleHeldVersion(held *controlv1.ConfigVersion) {
	if held.GetRevision() != 0 {
		s.heldVersion.Store(held)
		s.handleReceipt(wire.NewConfigVersion(held))
	}
}
