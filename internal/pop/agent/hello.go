package agent

import (
	controlv1 "vasterline.dev/vasterline/api/vasterline/control/v1"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
)

// buildHello tells a replica what this PoP holds without waiting for it to lead, so that a cluster that
// lost data finds out before it answers a client.
func (s *session) buildHello(software *vasterlinev1.Software) *controlv1.PopMessage {
	s.sentHighWaterMark = s.getHighWaterMark()
	return &controlv1.PopMessage{Kind: &controlv1.PopMessage_Hello{Hello: &controlv1.Hello{Software: software, HighWaterMark: s.sentHighWaterMark}}}
}

func (a *Agent) getHighWaterMark() *controlv1.HighWaterMark {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.highWaterMark
}
