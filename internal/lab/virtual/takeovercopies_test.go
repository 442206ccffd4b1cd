package virtual

import (
	"testing"
	"time"

	v1 "vasterline.dev/vasterline/api/vasterline/v1"
)

// startTwoEdges gives the site at iad two edges, of which the first is active.
func (b *backbone) startTwoEdges(hasElection bool) *edgePair {
	p, site := b.newEdgePair(hasElection), b.sites[iad].object
	p.hosts[1].privateKey, site.SecondIdentity = b.newIdentity()
	b.putObjects(v1.NewObject(site))
	p.startHost(1)
	time.Sleep(stableTime)
	return p
}

// Both members of the source's PoP have a copy, and a stall at iad makes them hedge. The previous edge gets
// the hedges, and the new one the two stalled copies. receivePacket fails the test on a repeated packet.
func TestPacketWithMoreThanTwoCopiesReachesOneEdge(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 178, popCount: 3, uplinkCount: 2, memberCounts: map[string]int{"sin": 2}}, func(b *backbone) {
		p, flows := b.startTwoEdges(true), []*flow{b.startFlow(trading, sin, iad)}
		p.hosts[0].blockedMembers.Store(1 << (2 * iad))
		p.hosts[1].blockedMembers.Store(^uint32(1 << (2 * iad)))
		p.electHost(1)
		time.Sleep(2 * stableTime)
		b.assertMaxGap(observeFlows(flows, time.Second, func() {
			for range 4 {
				b.pausePoP(iad, 500*time.Millisecond)
				time.Sleep(2 * time.Second)
			}
		}), time.Second)
	})
}

// Only the source's standby PoP reaches iad, so one copy of each packet arrives.
func TestDivertedFlowsSurviveATakeover(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 179, popCount: 4, uplinkCount: 2}, func(b *backbone) {
		b.assignSitePoPs([][]int{{iad, sjc}, {lhr, sjc}})
		p := b.startTwoEdges(true)
		b.network.applyFault("{action: set_paths, from: [iad, sjc], to: [lhr, sin], down: true}")
		flows := []*flow{b.startFlow(voice, 1, iad), b.startFlow(trading, 1, iad), b.startFlow(large, 1, iad)}
		time.Sleep(stableTime)
		b.assertMaxGap(observeFlows(flows, stableTime, func() {
			p.hosts[0].stop()
			time.Sleep(electionDelay)
			p.electHost(1)
		}), time.Second)
	})
}

// The previous run gets the hedges, and the new one the two copies that the paths to iad have delayed.
func TestPacketWithMoreThanTwoCopiesReachesOneRunOfAnEdge(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 178, popCount: 3, memberCounts: map[string]int{"sin": 2}}, func(b *backbone) {
		flows := []*flow{b.startFlow(trading, sin, iad)}
		time.Sleep(stableTime)
		b.assertMaxGap(observeFlows(flows, stableTime, func() {
			undo := b.network.applyFault("{action: set_paths, to: iad, one_way: true, add_delay_ms: 800}")
			time.Sleep(600 * time.Millisecond)
			undo()
			b.sites[iad].stop()
			b.startEdge(iad)
		}), recoveryLimit)
	})
}
