package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	v1 "vasterline.dev/vasterline/api/vasterline/v1"
)

func TestContractedRatesLimitBothDirectionsAndSpareCalls(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 170, popCount: 2}, func(b *backbone) {
		b.sites[iad].object.UploadMbps, b.sites[iad].object.DownloadMbps = 0.64, 1.2
		b.putObjects(v1.NewObject(b.sites[iad].object))
		calls, downloads := b.startFlowsAtIAD(voice), b.startFlowsAtIAD(download) // 0.08 and 2.24 Mbit/s
		startTime := time.Now()
		b.assertNoLoss(observeFlows(calls, 4*time.Second, func() {}))
		for index, expectedLostCount := range []int{600, 400} { // of 800
			assert.InDelta(b.t, expectedLostCount, len(downloads[index].computeOutcome(startTime, startTime.Add(4*time.Second)).lostAt), 8)
		}
	})
}

func TestCallsAreRepairedOnLossyOnlyUplink(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 171, popCount: 3}, func(b *backbone) {
		calls := []*flow{b.startFlow(voice, iad, 2), b.startFlow(voice, 2, iad)}
		time.Sleep(time.Second)
		changeCount := b.countPoPChanges()
		for _, result := range observeFlows(calls, time.Minute, func() { b.degradeUplink(0, "loss_percent: 8") }) {
			b.t.Logf("%v lost %d of 3000", result.flow, len(result.lostAt))
			assert.Less(b.t, len(result.lostAt), 30)
		}
		assert.LessOrEqual(b.t, b.countPoPChanges()-changeCount, 2)
		for _, link := range b.sites[iad].node.DescribeLinks() {
			if link.CarriesCalls {
				assert.InDelta(b.t, 8, link.LossPercent, 5)
			}
		}
	})
}
