package virtual

import (
	"fmt"
	"testing"
	"time"
)

// The kills are one packet interval apart, so each could take a packet of the same flow.
func TestSparseFlowsSurviveTwoKillsOfTheirPoP(t *testing.T) {
	for _, test := range []struct{ interval, downTime time.Duration }{
		{2 * time.Second, 500 * time.Millisecond}, {2 * time.Second, 100 * time.Millisecond}, {2800 * time.Millisecond, 1500 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			runBackbone(t, backboneOptions{seed: 1, popCount: 4, siteCount: 120}, func(b *backbone) {
				for _, site := range b.listSitesAt(iad) {
					b.startFlow(trafficKind{0, test.interval, 64}, site, sin)
					b.startFlow(trafficKind{0, test.interval, 64}, sin, site)
				}
				time.Sleep(stableTime)
				b.assertMaxGap(observeFlows(b.flows, stableTime, func() {
					for range 2 {
						b.pops[iad].stop()
						time.Sleep(test.downTime)
						b.startPoP(iad)
						time.Sleep(test.interval - test.downTime)
					}
				}), recoveryLimit)
			})
		})
	}
}
