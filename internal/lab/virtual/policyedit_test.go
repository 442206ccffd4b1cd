package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "vasterline.dev/vasterline/api/vasterline/v1"
)

func TestPolicyEditRaisesNoLimitOfBackloggedBulk(t *testing.T) {
	t.Parallel()
	const bulkClassID = 4
	runBackbone(t, backboneOptions{popCount: 3, pathMbps: 50, portMbps: 12, initialFaults: singleProvider}, func(b *backbone) {
		for _, source := range []int{iad, sin} {
			b.startFlows(backup, 12, source, lhr)
			b.startFlow(newDefaultTraffic(3), source, lhr)
		}
		time.Sleep(3 * stableTime)
		b.putObjects(v1.NewObject(&v1.Policy{Name: "first", Tenant: "first", Rules: []*v1.Rule{{Protocol: "tcp", Class: "voice"}}}))
		for range 20 {
			var allowedBps float64
			for _, table := range b.planner.GetSnapshot().Tables {
				if table.Ingress != lhr+1 {
					allowedBps += float64(table.Find(lhr+1, bulkClassID).Routes[0].LimitBps) + 3e6
				}
			}
			require.LessOrEqual(b.t, allowedBps, 0.85*12e6)
			time.Sleep(200 * time.Millisecond)
		}
	})
}

func TestTwoShortTransfersStarveNoBulk(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{popCount: 2, pathMbps: 50, portMbps: 12, initialFaults: singleProvider}, func(b *backbone) {
		bulk, transfer := b.startFlows(backup, 5, iad, lhr), newDefaultTraffic(10)
		for _, startDelay := range []time.Duration{2 * time.Second, 17 * time.Second} {
			b.scheduleFlow(transfer, iad, lhr, startDelay, int(700*time.Millisecond/transfer.interval))
		}
		time.Sleep(24 * time.Second)
		b.assertNoLoss(observeFlows(bulk, stableTime, func() {}))
	})
}
