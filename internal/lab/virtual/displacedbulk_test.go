package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/knownbug"
)

func TestTenantThatMarksEverythingDisplacesNoBulk(t *testing.T) {
	t.Parallel()
	measureBulkMbps := func(classRatesMbps map[string]float64) (rateMbps float64) {
		const otherSource, otherDestination = 2, 3
		runBackbone(t, backboneOptions{popCount: 2, siteCount: 4, pathMbps: 5, portMbps: 100}, func(b *backbone) {
			source, destination := b.sites[otherSource].object, b.sites[otherDestination].object
			source.Tenant, source.Pops, source.ClassRatesMbps = "second", b.sites[iad].object.GetPops(), classRatesMbps
			destination.Tenant, destination.Pops = "second", b.sites[lhr].object.GetPops()
			b.putObjects(v1.NewObject(&v1.Tenant{Name: "second", Id: 2}), v1.NewObject(source), v1.NewObject(destination))
			bulk := b.startFlows(trafficKind{backup.dscp, 2 * backup.interval, 1250}, 8, iad, lhr) // 4 of 20 Mbit/s
			b.startFlows(trafficKind{voice.dscp, 2 * backup.interval, 1250}, 60, otherSource, otherDestination)
			time.Sleep(3 * time.Second)
			rateMbps = measureDeliveredMbps(bulk)
		})
		return rateMbps
	}
	assert.Greater(t, measureBulkMbps(map[string]float64{"voice": 1}), 3.5, "with a class rate")
	rateMbps := measureBulkMbps(nil)
	knownbug.ExpectFailure(t, "journal/bug-marking-displaces-bulk.md", knownbug.Deterministic, func(t require.TestingT) {
		assert.Greater(t, rateMbps, 3.5)
	})
}
