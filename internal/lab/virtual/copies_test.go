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
