package virtual

import (
	"fmt"
	"testing"
	"time"
)

func TestReorderingIsNoOverflow(t *testing.T) {
	for seed := range int64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := backboneOptions{seed: seed, popCount: 2, initialFaults: []string{onlyProviderA, "{action: set_paths, jitter_ms: 40}"}}
			runBackbone(t, options, func(b *backbone) {
				b.network.isReordering.Store(true)
				for index, dscp := range []uint8{0, backup.dscp, trading.dscp, voice.dscp} {
					b.startFlowsAtIAD(trafficKind{dscp, 17*time.Millisecond + time.Duration(index)*137*time.Microsecond, 1200})
				}
				b.assertNoLoss(observeFlows(b.flows, time.Minute, func() {}))
			})
		})
	}
}
