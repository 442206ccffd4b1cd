package failover

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/wire"
)

func TestSiteIsProbedAgainAfterAReorderedReply(t *testing.T) {
	f := newFixture()
	f.HandleNotice(f.now, egress, wire.Notice{Site: site, Reason: health.ReportedDown})
	earlier := f.pollProbes()[0].Probe
	f.answerProbesAfter(retryInterval)
	f.HandleProbeReply(f.now, egress, wire.ProbeReply{ID: earlier.ID, SendTime: earlier.SendTime, SiteReason: health.ReportedDown})
	f.answerProbesAfter(activeProbeInterval)
	assert.Equal(t, health.NoFault, f.GradeSite(f.now, egress, site, 0).Reason())
}

func TestWatchedSiteNeedsNoSecondProbeAfterARestartOfItsEgress(t *testing.T) {
	f := newFixture()
	restartedAt := f.now
	f.WatchSite(f.now, wire.SiteWatch{Egress: egress, Site: site})
	f.answerProbesAfter(retryInterval)
	assert.Equal(t, health.NoFault, f.GradeSite(f.now, egress, site, restartedAt).Reason())
	assert.Equal(t, health.Unconfirmed, f.GradeSite(f.now, egress, site+1, restartedAt).Reason())
}
