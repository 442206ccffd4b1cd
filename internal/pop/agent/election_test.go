package agent

import (
	"testing"
	"time"

	"vasterline.dev/vasterline/internal/controller/store"
)

// The PoP reaches a follower, which has the revision.
func TestPoPThatReturnsDuringAnElectionGetsTheLastRevision(t *testing.T) {
	runWithConnectedPoP(t, func(t *testing.T, cluster *testCluster, pop *testPoP) {
		cluster.isIsolated[1].Store(true)
		time.Sleep(oneWayDelay)
		cluster.addSite()
		cluster.isIsolated[firstReplicaID].Store(true)
		time.AfterFunc(500*time.Millisecond, func() { cluster.isLeaderless.Store(true) }) // the store's leader timeout
		cluster.isIsolated[1].Store(false)
		time.Sleep(2 * time.Second)
		requireState(t, pop, 2, 1, 1)

		cluster.isLeaderless.Store(false)
		cluster.addSite()
		cluster.replicas[1].Lead(t.Context(), store.Leadership{Term: 2})(newTables(2, 1))
		time.Sleep(time.Second)
		requireState(t, pop, 3, 2, 1)
	})
}
