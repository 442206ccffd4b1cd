package virtual

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "vasterline.dev/vasterline/api/vasterline/v1"
)

var portTrading = trafficKind{0, trading.interval, trading.packetSize}

// putPortRule gives portTrading two copies.
func (b *backbone) putPortRule() {
	b.putObjects(v1.NewObject(&v1.Policy{Name: "orders", Tenant: "first", Rules: []*v1.Rule{{DestinationPorts: []string{fmt.Sprint(flowPort)}, Class: "trading"}}}))
}

// startShortFlows starts a flow of one packet from lhr to iad every kind.interval for a second.
func (b *backbone) startShortFlows(kind trafficKind) (flows []*flow) {
	for delay := time.Duration(0); delay < time.Second; delay += kind.interval {
		flows = append(flows, b.scheduleFlow(kind, lhr, iad, delay, 1))
	}
	return flows
}

func TestNewTwoCopyFlowsLoseNothing(t *testing.T) {
	for name, kind := range map[string]trafficKind{"by DSCP": trading, "by port": portTrading} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runBackbone(t, backboneOptions{seed: 47, popCount: 3, memberCounts: map[string]int{"lhr": 2}}, func(b *backbone) {
				if kind.dscp == 0 {
					b.putPortRule()
					b.startShortFlows(kind)
					time.Sleep(2 * time.Second)
				}
				for _, provider := range b.network.topology.Providers {
					var undo func()
					b.assertNoLoss(observeFlows(b.startShortFlows(kind), time.Second, func() {
						undo = b.network.applyFault("{action: set_paths, down: true, providers: " + provider + "}")
					}))
					undo()
					time.Sleep(2 * stableTime)
				}
				for _, process := range b.members[lhr] {
					b.assertNoLoss(observeFlows(b.startShortFlows(kind), time.Second, process.stop))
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

func TestFirstPacketsUnderATwoCopyRuleWithoutDSCPLoseNothing(t *testing.T) {
	t.Parallel()
	var lostCount int
	for _, provider := range []string{"a", "b", "c", "d"} {
		runBackbone(t, backboneOptions{seed: 47, popCount: 3}, func(b *backbone) {
			b.putPortRule()
			for _, result := range observeFlows(b.startShortFlows(portTrading), time.Second, func() {
				b.network.applyFault("{action: set_paths, down: true, providers: " + provider + "}")
			}) {
				lostCount += len(result.lostAt)
			}
		})
	}
	require.Zero(t, lostCount)
}

func TestTwoCopiesLoseNothingInASecondProviderOutage(t *testing.T) {
	for _, first := range "abcd" {
		for _, second := range strings.ReplaceAll("abcd", string(first), "") {
			t.Run(fmt.Sprintf("%c then %c", first, second), func(t *testing.T) {
				t.Parallel()
				runBackbone(t, backboneOptions{seed: 2, popCount: 5}, func(b *backbone) {
					flows := b.startMesh(trading)
					b.isHeadless.Store(true)
					for _, provider := range []rune{first, second} {
						b.assertNoLoss(observeFlows(flows, 2*time.Second, func() {
							b.network.applyFault(fmt.Sprintf("{action: set_paths, down: true, providers: %c}", provider))
						}))
					}
				})
			})
		}
	}
}
