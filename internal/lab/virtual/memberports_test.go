package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vasterline.dev/vasterline/internal/lab/underlay"
)

func TestMemberThatStartsDuringAProviderOutageGetsOnlyItsShare(t *testing.T) {
	runMembers(t, func(b *backbone, _ memberTraffic) {
		process, initial := b.members[iad][2], b.findHomes()
		repair := b.network.applyFault("{action: set_paths, providers: b, down: true}")
		time.Sleep(recoveryLimit)
		process.stop()
		b.startMember(process)
		time.Sleep(rejoinTime)
		assert.Equal(b.t, initial, b.findHomes(), "during the outage")
		b.drainAndStopMember(process)
		b.startMember(process)
		b.setMemberDrained(process, false)
		time.Sleep(rejoinTime)
		repair()
		time.Sleep(stableTime)
		assert.Equal(b.t, initial, b.findHomes(), "after the outage")
	})
}

func TestMemberThatStartsWithAFailedPortStaysAStandby(t *testing.T) {
	runMembers(t, func(b *backbone, _ memberTraffic) {
		process, initial := b.members[iad][0], b.findHomes()
		process.stop()
		repair := b.network.applyFault("{action: set_member, pop: iad, member: 0, providers: a, down: true}")
		b.startMember(process)
		time.Sleep(rejoinTime)
		b.assertOnlyShareMoved(initial, process)
		repair()
		time.Sleep(rejoinTime)
		assert.Equal(b.t, initial, b.findHomes())
	})
}

// The paths of provider a fail once for the PoP, and twice for one of its members.
func TestPortFailureOfAMemberLengthensNoHoldDownOfItsPoP(t *testing.T) {
	t.Parallel()
	for _, index := range []string{"0", "1"} {
		runBackbone(t, backboneOptions{seed: 14, popCount: 3, memberCounts: map[string]int{"lhr": 2}}, func(b *backbone) {
			// Within the solver's hysteresis, the call would stay on another provider without any hold-down.
			b.network.applyFault("{action: set_paths, from: lhr, providers: [b, c, d], add_delay_ms: 15}")
			call := b.startFlow(voice, lhr, iad)
			time.Sleep(stableTime)
			bestPaths := b.listFlowPaths(call)
			require.Equal(b.t, []underlay.PathID{b.network.topology.GetPathID(lhr, iad, 0)}, bestPaths)
			for _, event := range []string{"set_member, pop: lhr, member: " + index, "set_paths"} {
				repair := b.network.applyFault("{providers: a, down: true, action: " + event + "}")
				time.Sleep(10 * time.Second)
				repair()
				time.Sleep(stableTime + time.Second)
			}
			assert.Equal(b.t, bestPaths, b.listFlowPaths(call), "after a failure of member %s", index)
		})
	}
}

func TestFlappingPortOfAMemberLosesNothingAfterItsSecondFailure(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 14, popCount: 3, memberCounts: map[string]int{"lhr": 2}}, func(b *backbone) {
		calls := []*flow{b.startFlow(voice, lhr, iad), b.startFlow(voice, iad, lhr)}
		for _, index := range []string{"0", "1"} {
			flapPort := func() {
				for range 2 {
					repair := b.network.applyFault("{providers: a, down: true, action: set_member, pop: lhr, member: " + index + "}")
					time.Sleep(4 * time.Second)
					repair()
					time.Sleep(8 * time.Second)
				}
			}
			time.Sleep(time.Minute)
			flapPort()
			b.assertNoLoss(observeFlows(calls, time.Second, flapPort))
		}
	})
}

func TestHoldDownOfAMemberKeepsNoTrafficOnADrainedSibling(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 14, popCount: 3, memberCounts: map[string]int{"lhr": 2}}, func(b *backbone) {
		flows := []*flow{b.startFlow(large, lhr, iad), b.startFlow(large, iad, lhr)}
		sibling := b.members[lhr][1]
		b.setMemberDrained(sibling, true)
		time.Sleep(stableTime)
		for range 3 {
			repair := b.network.applyFault("{providers: a, down: true, action: set_member, pop: lhr, member: 0}")
			time.Sleep(5 * time.Second)
			repair()
			time.Sleep(8 * time.Second)
		}
		b.assertNoLoss(observeFlows(flows, 2*time.Second, sibling.stop))
	})
}
