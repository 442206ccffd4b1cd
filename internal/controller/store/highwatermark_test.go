package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// buildHighWaterMark returns what a PoP would receive from a replica.
func (c *testCluster) buildHighWaterMark(id uint64) HighWaterMark {
	r := c.getReplica(id)
	return HighWaterMark{Generation: r.Status().Generation, Term: r.Status().Term, Revision: r.machine.Revision(), LastWrite: r.GetLastWrite()}
}

func TestLaterWritesDoNotHideARollbackFromAPoP(t *testing.T) {
	for _, isTermReused := range []bool{false, true} {
		runCluster(t, clusterOptions{replicaCount: 1}, func(t *testing.T, c *testCluster) {
			c.writeValues(1, "common")
			c.killReplicas(1)
			c.startReplicas(1)
			if !isTermReused {
				c.waitForLeader()
			}
			rollBack := c.copyFiles(c.getMarkerPath(1), c.getLogPath(1))
			c.writeValues(1, "lost")
			lost := c.buildHighWaterMark(1)
			c.killReplicas(1)
			rollBack()
			c.leaderships.Clear()
			c.startReplicas(1)
			c.writeValues(1, "x", "y")

			c.getReplica(1).ObserveHighWaterMark(lost)
			c.getReplica(1).ObserveHighWaterMark(c.buildHighWaterMark(1))
			require.ErrorIs(t, c.proposeValue(1, "z"), ErrFenced)
			c.waitForState(1, StateFenced)
		})
	}
}

func TestIntactClusterAcceptsEveryHighWaterMarkThatItIssued(t *testing.T) {
	runCluster(t, clusterOptions{compactionSize: 1}, func(t *testing.T, c *testCluster) {
		var issued []HighWaterMark
		var expected []string
		for round := range 9 {
			leader, followers := c.waitForLeader()
			expected = append(expected, fmt.Sprint(round))
			c.writeValues(leader, expected[round])
			issued = append(issued, c.buildHighWaterMark(leader))
			require.NoError(t, c.getReplica(followers[0]).CheckHighWaterMark(t.Context(), issued[round]))
			c.cutPower(leader)
			if round%3 == 0 {
				c.eraseDirectories(c.getDirectories(leader).Data)
			}
			c.startReplicas(leader)
			for _, id := range c.ids {
				for _, highWaterMark := range issued {
					c.getReplica(id).ObserveHighWaterMark(highWaterMark)
				}
			}
			time.Sleep(5 * time.Second)
			c.requireValues(c.ids, expected...)
		}
	})
}

func TestRestoredClusterExceedsTheTermOfAnEarlierRestore(t *testing.T) {
	runCluster(t, clusterOptions{replicaCount: 1}, func(t *testing.T, c *testCluster) {
		c.killReplicas(1)
		generation, err := Restore(c.getDirectories(1), Seed{FirstRevision: 2, Members: []Member{newTestMember(1)}, State: []byte(`["a", "b"]`)})
		require.NoError(t, err)
		c.startReplicas(1)
		c.waitForLeader()
		earlier := HighWaterMark{Generation: generation, Term: 9, Revision: 1, LastWrite: WriteID{Term: 9, Index: 20, TermDigest: 1}}
		c.getReplica(1).ObserveHighWaterMark(earlier)
		c.waitUntil("the PoP may subscribe", func() bool { return c.getReplica(1).CheckHighWaterMark(t.Context(), earlier) == nil })
		c.requireValues(c.ids, "a", "b")
		require.Greater(t, c.getReplica(1).Status().Term, earlier.Term)
	})
}
