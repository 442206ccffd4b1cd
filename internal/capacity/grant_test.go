package capacity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vasterline.dev/vasterline/internal/wire"
)

func TestSmallRateGrantAdmitsFewDatagrams(t *testing.T) {
	const start, flowCount = time.Hour, 100
	var node Node
	peer := NewPeer(nil, 1)
	node.Configure([]*Peer{peer}, func(*Peer, wire.ProviderID) float64 { return 100e6 })
	peer.paths[0].outbound.setGrant(start, &wire.LoadFeedback{Kind: wire.FeedbackBackoff, PathKbps: 24, OutboundPortKbps: 10})
	admittedCount := 0
	for index := range uint32(flowCount) { // Each flow has an exemption to take.
		if now := start + time.Duration(index)*time.Second/flowCount; node.AdmitsPacket(now, peer, 0, true, index*4097) {
			node.RecordSend(now, peer, 0, wire.UnderlayMTU)
			admittedCount++
		}
	}
	assert.InDelta(t, 3, admittedCount, 1, "the rate grant has 2 datagrams a second")
}
