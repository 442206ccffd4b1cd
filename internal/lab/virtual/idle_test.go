package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// idleDuration outlasts a node's memory of traffic.
const idleDuration = 12 * time.Second

func TestHeartbeatRateFollowsTraffic(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 1, popCount: 3}, func(b *backbone) {
		countDatagrams := func() int {
			time.Sleep(idleDuration)
			b.network.takeTotals()
			time.Sleep(2 * time.Second)
			return b.network.countDatagrams()
		}
		idleCount := countDatagrams()
		b.startMesh(sparse)
		assert.Greater(b.t, countDatagrams(), 2*idleCount)
	})
}

func TestFlowsThatStartAfterAnIdlePoPLosesItsBackboneRecover(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 1, popCount: 8}, func(b *backbone) {
		time.Sleep(idleDuration)
		b.network.applyFault("{action: set_paths, from: [sin], down: true}")
		time.Sleep(recoveryLimit)
		b.assertNoLoss(observeFlows(b.startMesh(sparse), 3*time.Second, func() {}))
	})
}
