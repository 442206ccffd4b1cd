package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// An outage leaves a counter gap on every path, which is no reason to avoid any of them.
func TestOutageLeavesNoPathLossy(t *testing.T) {
	t.Parallel()
	for index := range 6 {
		duration, popCount := []time.Duration{50 * time.Millisecond, 600 * time.Millisecond, 3 * time.Second}[index%3], []int{6, 8}[index/3]
		t.Run(fmt.Sprint(duration, " with ", popCount, " PoPs"), func(t *testing.T) {
			t.Parallel()
			runBackbone(t, backboneOptions{seed: 1, popCount: popCount}, func(b *backbone) {
				b.startRandomCalls(voice, 8)
				b.startMesh(trafficKind{0, 500 * time.Millisecond, 64})
				undo := b.network.applyFault("{action: set_paths, providers: [a], down: true}")
				time.Sleep(duration)
				undo()
				time.Sleep(4 * time.Second)
				for pop := range b.pops {
					b.assertAllPathsStayUp(pop, time.Millisecond)
				}
			})
		})
	}
}

// A test at its full rate is 1.4 Mbit/s.
func TestLossTestsFitASmallPath(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 3, popCount: 3, pathMbps: 1, portMbps: 100}, func(b *backbone) {
		flows := b.startRandomCalls(voice, 3)
		time.Sleep(2 * time.Second)
		b.degradePaths(flows[0], onePath+"loss_percent: 1.8")
		for range 8 {
			for key, utilization := range b.network.measureUtilizations() {
				assert.LessOrEqual(b.t, utilization, 0.85, "%+v", key)
			}
		}
	})
}
