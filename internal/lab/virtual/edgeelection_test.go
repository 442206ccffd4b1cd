package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vasterline.dev/vasterline/internal/knownbug"
)

func TestTentativelyElectedEdgeReplacesOnlyAFailedOne(t *testing.T) {
	runEdgePair(t, true, func(p *edgePair, flows []*flow) {
		p.assertNoLoss(observeFlows(flows, 4*time.Second, func() { p.hosts[1].SetElection(true, true) }))
		require.False(p.t, p.hosts[1].IsActive())
		p.assertMaxGap(observeFlows(flows, 4*time.Second, func() {
			p.hosts[0].stop()
			p.gateway.Store(p.hosts[1].queue)
		}), 2*time.Second)
	})
}

// The standby hears no VRRP and takes the address, but the LAN keeps sending through the other edge.
func TestStandbyThatIsSilentlyCutFromItsLANStaysInactive(t *testing.T) {
	runEdgePair(t, true, func(p *edgePair, _ []*flow) {
		p.hosts[1].SetElected(true)
		time.Sleep(4 * time.Second)
		knownbug.ExpectFailure(p.t, "journal/bug-standby-edge-without-lan.md", knownbug.Deterministic, func(t require.TestingT) {
			require.False(t, p.hosts[1].IsActive())
		})
	})
}
