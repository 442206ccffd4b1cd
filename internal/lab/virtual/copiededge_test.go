package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func (p *edgePair) assertOriginalKeepsIdentity(flows []*flow) {
	p.t.Helper()
	p.assertNoLoss(observeFlows(flows, 10*time.Second, func() {}))
	assert.True(p.t, p.hosts[0].IsReady(), "the original is ready")
	assert.False(p.t, p.hosts[1].IsReady(), "the copy is ready")
	assert.Equal(p.t, []string{"site site0/0"}, p.pops[iad].node.BuildReport().CopiedNodes)
}

func TestCopiedEdgeWithOtherUplinksIsRefused(t *testing.T) {
	for originalUplinkCount := 1; originalUplinkCount <= 2; originalUplinkCount++ {
		t.Run(fmt.Sprint("original with ", originalUplinkCount), func(t *testing.T) {
			t.Parallel()
			runBackbone(t, backboneOptions{seed: 176, popCount: 3, uplinkCount: 3}, func(b *backbone) {
				p, uplinks := b.newEdgePair(false), b.listUplinks(iad)
				original, copied := &p.hosts[0], &p.hosts[1]
				original.stop()
				original.uplinks, copied.uplinks, copied.privateKey = uplinks[:originalUplinkCount], uplinks[originalUplinkCount:], original.privateKey
				p.startHost(0)
				p.electHost(0)
				flows := b.startFlowsAtIAD(voice)
				b.assertMaxGap(observeFlows(flows, 10*time.Second, func() { p.startHost(1) }), time.Second)
				p.assertOriginalKeepsIdentity(flows)
			})
		})
	}
}

func TestOriginalEdgeKeepsItsIdentityAcrossARestart(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 177, popCount: 3, uplinkCount: 2}, func(b *backbone) {
		p := b.newEdgePair(false)
		flows := b.startFlowsAtIAD(voice)
		p.hosts[1].privateKey = p.hosts[0].privateKey
		p.startHost(1)
		time.Sleep(15 * time.Second)
		for _, downtime := range []time.Duration{0, 10 * time.Second} {
			p.hosts[0].stop()
			time.Sleep(downtime)
			p.startHost(0)
			p.electHost(0)
			time.Sleep(10 * time.Second)
			p.assertOriginalKeepsIdentity(flows)
		}
	})
}

func TestOriginalEdgeKeepsItsIdentityBesideTwoCopies(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 178, popCount: 3, uplinkCount: 3}, func(b *backbone) {
		p, uplinks := b.newEdgePair(false), b.listUplinks(iad)
		flows := b.startFlowsAtIAD(voice)
		other := &edgePair{backbone: b}
		for index, pair := range []*edgePair{p, other} {
			pair.hosts[1].privateKey, pair.hosts[1].uplinks = p.hosts[0].privateKey, uplinks[index+1:index+2]
			pair.startHost(1)
			time.Sleep(10 * time.Second)
		}
		for range 3 {
			p.assertOriginalKeepsIdentity(flows)
			assert.False(b.t, other.hosts[1].IsReady(), "the second copy is ready")
		}
	})
}
