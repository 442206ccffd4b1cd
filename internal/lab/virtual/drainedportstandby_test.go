package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStandbyReportsWhetherOnlyADrainedPortHasFailed(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 14, popCount: 3, memberCounts: map[string]int{"lhr": 2}}, func(b *backbone) {
		failPort := func(provider string) (repair func()) {
			return b.network.applyFault("{providers: " + provider + ", down: true, action: set_member, pop: lhr, member: 1}")
		}
		requireReport := func(isStandby, isForDrainedPort bool) {
			b.t.Helper()
			time.Sleep(90 * time.Second)
			report := b.members[lhr][1].node.BuildReport()
			require.Equal(b.t, isStandby, report.MemberWeight == 0)
			require.Equal(b.t, isForDrainedPort, report.IsStandbyForDrainedPort)
		}
		b.drainFirstPort(lhr)
		repairDrainedPort := failPort("a")
		requireReport(true, true)
		repairOtherPort := failPort("b")
		requireReport(true, false)
		repairDrainedPort()
		requireReport(true, false)
		repairOtherPort()
		requireReport(false, false)
	})
}
