package capacity

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vasterline.dev/vasterline/internal/wire"
)

func TestGuardSpreadsDropsOverPeriodicFlows(t *testing.T) {
	const packetBytes, interval, roundCount = 1250, 10 * time.Millisecond, 1000
	var node Node
	peer := NewPeer(nil)
	node.Configure([]*Peer{peer}, func(*Peer, wire.ProviderID) float64 { return 48e6 / guardUtilization })
	admittedCounts := make([]int, 50) // 1 Mbit/s each.
	for now := time.Hour; now < time.Hour+roundCount*interval; now += interval {
		for index := range admittedCounts {
			if node.AdmitsBulk(now, peer, 0, true) {
				node.RecordSend(now, peer, 0, packetBytes)
				admittedCounts[index]++
			}
		}
	}
	assert.Greater(t, slices.Min(admittedCounts), roundCount/2)
}

func TestOnlyAnUnconfirmedLimitLeavesAReserveForBulk(t *testing.T) {
	const capacityBps, duration = 10e6, 10 * time.Second
	for kind, expectedBps := range map[wire.FeedbackKind]float64{wire.FeedbackBackoff: 0, wire.FeedbackUnconfirmedBackoff: capacityBps * reserveFraction} {
		var node Node
		peer, admittedBytes := NewPeer(nil), 0
		node.Configure([]*Peer{peer}, func(*Peer, wire.ProviderID) float64 { return capacityBps })
		for now := time.Hour - time.Second; now < time.Hour+duration; now += time.Millisecond {
			node.applyFeedback(now, &peer.paths[0], wire.LoadFeedback{Kind: kind, RateKbps: 3000})
			node.RecordSend(now, peer, 0, 500) // 4 Mbit/s of calls.
			if now >= time.Hour && (node.AdmitsBulk(now, peer, 0, true) || node.ExemptsPacket(now, peer, 0, true, uint32(now.Milliseconds()))) {
				admittedBytes += wire.UnderlayMTU
			}
		}
		assert.InDelta(t, expectedBps, 8*float64(admittedBytes)/duration.Seconds(), expectedBps/10)
	}
}
