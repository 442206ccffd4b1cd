package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "vasterline.dev/vasterline/api/vasterline/v1"
)

// The rounds differ in their offset from the probe of the standby PoP, which would show the first change.
func TestEdgeLearnsFromItsOtherPoPThatAChangeWasUndone(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 13, popCount: 3}, func(b *backbone) {
		other, primary := b.sites[1].object, b.network.topology.Sites[0].PrimaryPoP
		original := other.GetPrefixes()
		for range 3 {
			other.Prefixes = nil
			b.putObjects(v1.NewObject(other))
			time.Sleep(1700 * time.Millisecond)
			require.NotContains(b.t, b.sites[0].assignment.Load().GetRoutes(), original[0])
			b.pops[primary].stop()
			other.Prefixes = original
			b.putObjects(v1.NewObject(other))
			time.Sleep(10 * time.Second)
			require.Contains(b.t, b.sites[0].assignment.Load().GetRoutes(), original[0])
			b.startPoP(primary)
			time.Sleep(40 * time.Second)
		}
	})
}
