package virtual

import (
	"testing"
	"time"
)

func TestTwoCopiesStayIndependentAfterTheirEgressHasRestartedTwice(t *testing.T) {
	for _, provider := range []string{"a", "b", "c", "d"} {
		t.Run(provider, func(t *testing.T) {
			t.Parallel()
			runBackbone(t, backboneOptions{seed: 42, popCount: 3}, func(b *backbone) {
				flows := []*flow{b.startFlow(trading, iad, lhr), b.startFlow(trading, sin, lhr)}
				b.restartPoPTwice(lhr)
				b.assertNoLoss(observeFlows(flows, 3*time.Second, func() {
					b.network.applyFault("{action: set_paths, down: true, providers: " + provider + "}")
				}))
			})
		})
	}
}

func (b *backbone) restartPoPTwice(index int) {
	time.Sleep(3 * time.Second)
	restart := newPoPFailure(index)(b)
	time.Sleep(3 * time.Second)
	restart()
	time.Sleep(6 * time.Second)
	newPoPFailure(index)(b)()
	time.Sleep(8 * time.Second)
}

func TestHedgeToTheOtherPoPOfASiteAvoidsTheProviderOfTheFirstCopy(t *testing.T) {
	for _, provider := range []string{"a", "b", "c", "d"} {
		t.Run(provider, func(t *testing.T) {
			t.Parallel()
			runBackbone(t, backboneOptions{seed: 42, popCount: 3}, func(b *backbone) {
				b.assignSitePoPs([][]int{{iad}, {lhr, sin}, {sin}})
				b.network.applyFault("{action: set_paths, from: lhr, to: sin, down: true}")
				time.Sleep(5 * time.Second)
				flows := []*flow{b.startFlow(trading, iad, lhr)}
				b.restartPoPTwice(lhr)
				b.assertNoLoss(observeFlows(flows, 3*time.Second, func() {
					b.network.applyFault("{action: set_paths, down: true, providers: " + provider + "}")
				}))
			})
		})
	}
}
