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
