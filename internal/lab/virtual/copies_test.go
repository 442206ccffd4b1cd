package virtual

import (
	"testing"
	"time"
)

// Without a controller, nothing replans the copies around a provider in hold-down.
func TestTwoCopiesStayIndependentDuringAHoldDown(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 42, popCount: 5}, func(b *backbone) {
		flows := b.startMesh(trafficKind{trading.dscp, voice.interval, trading.packetSize})
		b.isHeadless.Store(true)
		b.assertNoLoss(observeFlows(flows, 0, func() {
			for _, provider := range []string{"a", "a", "b", "c", "d"} {
				undo := b.network.applyFault("{action: set_paths, down: true, providers: " + provider + "}")
				time.Sleep(time.Second)
				undo()
				time.Sleep(1500 * time.Millisecond)
			}
		}))
	})
}

// Reordering lets a packet overtake the probes that start an edge's new session. receivePacket fails
// the test on a repeated packet.
func TestRestartedPoPDiscardsSecondCopiesFromTheFirstDatagram(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 45, popCount: 2, siteCount: 12}, func(b *backbone) {
		sites := b.listSitesAt(iad)
		b.network.isReordering.Store(true)
		b.network.applyFault("{action: set_access, pop: iad, jitter_ms: 20}", sites...)
		for _, site := range sites[1:] {
			b.startFlow(trafficKind{trading.dscp, time.Millisecond, trading.packetSize}, site, sites[0])
		}
		time.Sleep(200 * time.Millisecond)
		newPoPFailure(iad)(b)()
		time.Sleep(time.Second)
	})
}
