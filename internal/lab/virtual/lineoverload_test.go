package virtual

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// All intervals are multiples of 10 ms, so a tail-drop queue is full for every packet of some flows.
func TestSparseFlowsSurviveAnOverloadedLine(t *testing.T) {
	for _, hasCall := range []bool{false, true} {
		for _, ends := range [][2]int{{iad, sin}, {sin, iad}} {
			t.Run(fmt.Sprintf("call=%t,source=%d", hasCall, ends[0]), func(t *testing.T) {
				t.Parallel()
				runBackbone(t, backboneOptions{seed: 1, popCount: 3, host: batchingHost}, func(b *backbone) {
					source, destination := ends[0], ends[1]
					if hasCall {
						b.startFlow(voice, source, destination)
					}
					b.startFlows(trafficKind{backup.dscp, 10 * time.Millisecond, 1500}, 3, source, destination)
					sparseFlows := slices.Concat( // 60 packets a second
						b.startFlows(sparse, 10, source, destination), b.startFlows(trafficKind{0, 100 * time.Millisecond, 576}, 4, source, destination))
					time.Sleep(2 * time.Second)
					b.assertMaxGap(observeFlows(b.flows, stableTime, func() {
						b.network.applyFault("{action: set_uplink, pop: iad, capacity_mbps: 2}", iad)
					}), recoveryLimit)
					outcomes, lostCount := observeFlows(sparseFlows, 15*time.Second, func() {}), 0
					b.assertMaxGap(outcomes, recoveryLimit)
					for _, result := range outcomes {
						lostCount += len(result.lostAt)
					}
					b.t.Log("lost of 900:", lostCount)
					assert.Less(b.t, lostCount, 135)
				})
			})
		}
	}
}

func TestRateLimitEndsWithTheOverloadOfALine(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 1, popCount: 3}, func(b *backbone) {
		b.startFlows(trafficKind{backup.dscp, 10 * time.Millisecond, 1500}, 3, iad, sin)
		undo := b.degradeUplink(0, "capacity_mbps: 2")
		time.Sleep(stableTime)
		undo()
		time.Sleep(stableTime)
		b.assertNoLoss(observeFlows(b.flows, 2*time.Second, func() {}))
	})
}

// The delay looks like a queue, but does not respond to a lower rate.
func TestBusySiteLeavesAPoPWithDelayAndLoss(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 1, popCount: 3}, func(b *backbone) {
		b.startFlows(trafficKind{0, 10 * time.Millisecond, 1200}, 3, iad, sin)
		time.Sleep(2 * time.Second)
		b.network.applyFault("{action: set_access, pop: iad, add_delay_ms: 40, loss_percent: 20}", iad)
		time.Sleep(stableTime)
		b.assertNoLoss(observeFlows(b.flows, 2*time.Second, func() {}))
	})
}
