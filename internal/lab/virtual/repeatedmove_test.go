package virtual

import (
	"testing"
	"time"

	v1 "vasterline.dev/vasterline/api/vasterline/v1"
)

func TestSecondMoveOfASiteLosesNothing(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{10 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second, 19 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			runBackbone(t, backboneOptions{seed: 12, popCount: 7}, func(b *backbone) {
				var unusedPoPs []string
				for _, process := range b.pops {
					if name := process.object.GetName(); name != b.sites[0].object.GetPops()[0] && name != b.sites[0].object.GetPops()[1] {
						unusedPoPs = append(unusedPoPs, name)
					}
				}
				flows := []*flow{b.startFlow(voice, 0, 2), b.startFlow(voice, 2, 0), b.startFlow(voice, 1, 0)}
				b.assertNoLoss(observeFlows(flows, 5*time.Second, func() {
					for _, pops := range [][]string{unusedPoPs[:2], unusedPoPs[2:4]} {
						b.sites[0].object.Pops = pops
						b.putObjects(v1.NewObject(b.sites[0].object))
						time.Sleep(delay)
					}
				}))
			})
		})
	}
}
