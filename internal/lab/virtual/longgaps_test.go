package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/knownbug"
	"vasterline.dev/vasterline/internal/wire"
)

// failInboundLine leaves the site at iad only its outbound direction, and returns flows that use it.
func (b *backbone) failInboundLine() []*flow {
	flows := []*flow{b.startFlow(voice, iad, sin), b.startFlow(sparse, iad, sin), b.startFlow(trading, iad, sin)}
	time.Sleep(time.Second)
	for uplink := range b.network.topology.UplinkCount {
		b.network.applyFault(fmt.Sprintf("{action: set_uplink, pop: iad, uplink: %d, one_way: true, down: true}", uplink), iad)
	}
	time.Sleep(3 * time.Second)
	return flows
}

func TestSiteThatOnlySendsSurvivesAProviderOutage(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ popCount, uplinkCount int }{{1, 1}, {2, 1}, {2, 2}} {
		for seed := range int64(3) {
			t.Run(fmt.Sprintf("%+v seed %d", test, seed), func(t *testing.T) {
				t.Parallel()
				runBackbone(t, backboneOptions{seed: seed, popCount: 3, uplinkCount: test.uplinkCount}, func(b *backbone) {
					site := b.sites[iad].object
					site.Pops = site.GetPops()[:test.popCount]
					b.putObjects(v1.NewObject(site))
					time.Sleep(2*wire.MoveOverlap + time.Second)
					b.assertMaxGap(observeFlows(b.failInboundLine(), time.Second, func() {
						for _, provider := range b.network.topology.Providers {
							repair := b.network.applyFault("{action: set_paths, down: true, providers: " + provider + "}")
							time.Sleep(2 * time.Second)
							repair()
						}
					}), time.Second)
				})
			})
		}
	}
}

func TestSiteThatOnlySendsSurvivesRestartsOfBothItsPoPs(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 1, popCount: 3}, func(b *backbone) {
		outcomes := observeFlows(b.failInboundLine(), stableTime, func() {
			for _, pop := range []int{iad, lhr} {
				b.pops[pop].stop()
				b.startPoP(pop)
			}
		})
		knownbug.ExpectFailure(b.t, "journal/bug-long-gaps.md", knownbug.Deterministic, func(t require.TestingT) {
			assert.LessOrEqual(t, outcomes[len(outcomes)-1].gap, recoveryLimit)
		})
	})
}
