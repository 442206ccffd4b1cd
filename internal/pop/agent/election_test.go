package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vasterline.dev/vasterline/internal/knownbug"
)

// The PoP reaches a follower, which has the revision, but only a leader publishes.
func TestPoPThatReturnsDuringAnElectionGetsTheLastRevision(t *testing.T) {
	runWithConnectedPoP(t, func(t *testing.T, cluster *testCluster, pop *testPoP) {
		cluster.isIsolated[1].Store(true)
		time.Sleep(oneWayDelay)
		cluster.addSite()
		cluster.isIsolated[firstReplicaID].Store(true)
		cluster.isIsolated[1].Store(false)
		time.Sleep(2 * time.Second)
		knownbug.ExpectFailure(t, "journal/bug-acknowledged-before-any-pop.md", knownbug.Deterministic, func(t require.TestingT) {
			assert.EqualValues(t, 2, pop.revision.Load())
		})
	})
}
