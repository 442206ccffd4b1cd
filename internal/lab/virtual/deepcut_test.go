package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// Without the controller, no route limit hides what the rate grants let through.
func TestLimitHoldsAfterADeepCutOfAPortWithManyLinks(t *testing.T) {
	t.Parallel()
	const popCount = 7
	options := backboneOptions{
		seed: *memberSeed, popCount: popCount, siteCount: 8 * popCount, pathMbps: 100, portMbps: 16,
		initialFaults: []string{onlyProviderA}, memberCounts: map[string]int{"iad": 4, "lhr": 2},
	}
	runBackbone(t, options, func(b *backbone) {
		for source := 1; source < popCount; source++ {
			b.startFlowsOfAllSites(trafficKind{backup.dscp, 100 * time.Millisecond, backup.packetSize}, 16, source, iad)
		}
		time.Sleep(3 * time.Second)
		b.isHeadless.Store(true)
		b.network.applyFault("{action: set_port, pop: iad, capacity_mbps: 2}")
		time.Sleep(stableTime)
		for second := range 8 {
			utilization := b.network.measureUtilizations()[queueKey{anyPoP, iad, 0}]
			b.t.Logf("bottleneck at %.1f%%", 100*utilization)
			assert.LessOrEqual(b.t, utilization, 0.85, "stable second %d", second)
		}
	})
}
