package virtual

import (
	"fmt"
	"testing"
	"time"

	v1 "vasterline.dev/vasterline/api/vasterline/v1"
)

// startShortFlows starts a flow of one packet every kind.interval for duration.
func (b *backbone) startShortFlows(kind trafficKind, source, destination int, duration time.Duration) (flows []*flow) {
	for delay := time.Duration(0); delay < duration; delay += kind.interval {
		flows = append(flows, b.scheduleFlow(kind, source, destination, delay, 1))
	}
	return flows
}

func TestNewTwoCopyFlowsLoseNothing(t *testing.T) {
	for name, kind := range map[string]trafficKind{"by DSCP": trading, "by port": {0, trading.interval, trading.packetSize}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runBackbone(t, backboneOptions{seed: 47, popCount: 3, memberCounts: map[string]int{"lhr": 2}}, func(b *backbone) {
				if kind.dscp == 0 {
					b.putObjects(v1.NewObject(&v1.Policy{Name: "orders", Tenant: "first", Rules: []*v1.Rule{{DestinationPorts: []string{fmt.Sprint(flowPort)}, Class: "trading"}}}))
					b.startShortFlows(kind, lhr, iad, time.Second)
					time.Sleep(2 * time.Second)
				}
				for _, provider := range b.network.topology.Providers {
					var undo func()
					b.assertNoLoss(observeFlows(b.startShortFlows(kind, lhr, iad, time.Second), time.Second, func() {
						undo = b.network.applyFault("{action: set_paths, down: true, providers: " + provider + "}")
					}))
					undo()
					time.Sleep(2 * stableTime)
				}
				for _, process := range b.members[lhr] {
					b.assertNoLoss(observeFlows(b.startShortFlows(kind, lhr, iad, time.Second), time.Second, process.stop))
					b.startMember(process)
					time.Sleep(2 * stableTime)
				}
			})
		})
	}
}

func TestTwoCopiesOnOneRouteSurviveAnEgressMember(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{
		seed: 48, popCount: 2, memberCounts: map[string]int{"iad": 2}, initialFaults: []string{"{action: set_paths, down: true, providers: [b, c, d]}"},
	}, func(b *backbone) {
		flows := []*flow{b.startFlow(trading, lhr, iad)}
		for _, process := range b.members[iad] {
			time.Sleep(2 * stableTime)
			b.assertNoLoss(observeFlows(flows, 2*time.Second, process.stop))
			b.startMember(process)
		}
	})
}
