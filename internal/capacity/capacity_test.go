package capacity

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vasterline.dev/vasterline/internal/wire"
)

func TestPolicerSpreadsDropsOverPeriodicFlows(t *testing.T) {
	const packetBytes, interval, roundCount = 1250, 10 * time.Millisecond, 1000
	var node Node
	peer := NewPeer(nil, 1)
	node.Configure([]*Peer{peer}, func(*Peer, wire.ProviderID) float64 { return 48e6 / policerUtilization })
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

func TestPolicerPassesTheBacklogOfALateHost(t *testing.T) {
	const capacityBps, stallDuration = 10e6, 50 * time.Millisecond
	var node Node
	peer := NewPeer(nil, 1)
	node.Configure([]*Peer{peer}, func(*Peer, wire.ProviderID) float64 { return capacityBps })
	port := &node.ports[0].outbound
	for _, limited := range []*outbound{&port.outbound, &peer.paths[0].outbound.outbound} {
		limited.policer.setLimit(capacityBps*policerUtilization, 0.6*capacityBps)
	}
	admittedBytes := 0
	for ; node.AdmitsPacket(time.Hour, peer, 0, true, 1); admittedBytes += wire.UnderlayMTU {
		node.RecordSend(time.Hour, peer, 0, wire.UnderlayMTU)
	}
	assert.Greater(t, computeRate(admittedBytes, stallDuration), 0.6*capacityBps)
	assert.Less(t, computeRate(admittedBytes, stallDuration), capacityBps)
}
