package virtual

import (
	"testing"
	"time"
)

func TestBulkSurvivesAPoPFailureDuringMemberMaintenance(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{popCount: 3, pathMbps: 20, portMbps: 20, memberCounts: map[string]int{"iad": 2}}, func(b *backbone) {
		flows := b.startFlows(backup, 4, iad, lhr)
		time.Sleep(stableTime)
		b.drainAndStopMember(b.members[iad][1])
		b.pops[sin].stop()
		time.Sleep(stableTime)
		b.assertNoLoss(observeFlows(flows, 2*time.Second, func() {}))
	})
}
