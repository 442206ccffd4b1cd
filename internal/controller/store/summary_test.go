package store

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// transferLeadership makes successor lead without a restart or a loss of contact.
func (c *testCluster) transferLeadership(successor uint64) {
	c.t.Helper()
	leader := c.getReplica(c.getReplica(successor).Status().LeaderID)
	leader.postEvent(func() { leader.node.TransferLeader(successor) })
	c.waitUntil("the successor leads", func() bool { return c.getReplica(successor).Status().LeaderID == successor })
}

// The deposed leader learns the new commit index, and then meets the third replica before its disk has
// replaced the uncommitted entries below that index.
func TestOverwrittenEntriesAreNotReportedAsCommitted(t *testing.T) {
	for linkDelay := time.Duration(0); linkDelay < time.Second; linkDelay += 100 * time.Millisecond {
		t.Run(fmt.Sprint("linkDelay=", linkDelay), func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				deposed, followers := c.waitForLeader()
				c.writeValues(deposed, "a")
				time.Sleep(2 * retryInterval)
				c.getReplica(deposed).syncDelay.Store(int64(900 * time.Millisecond))
				c.cutBothWays(deposed, followers...)
				require.ErrorIs(t, c.proposeValue(deposed, "overwritten"), ErrUnknownOutcome)
				leader, others := c.waitForLeader(followers...)
				c.healPartitions()
				c.cutBothWays(deposed, others[0])
				time.Sleep(linkDelay)
				c.healPartitions()
				time.Sleep(2 * diskTimeout)
				c.getReplica(deposed).syncDelay.Store(0)
				c.writeValues(leader, "b")
				c.transferLeadership(others[0])
				time.Sleep(time.Second)
				c.requireValues(c.ids, "a", "b")
			})
		})
	}
}

// Version 0.2.0 could log such a fence in an intact cluster.
func TestSalvageAndRestoreEndAMistakenFence(t *testing.T) {
	for source := uint64(1); source <= 3; source++ {
		runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
			leader, followers := c.waitForLeader()
			c.killReplicas(followers[0])
			c.writeValues(leader, "a", "b")
			payload := fmt.Appendf(nil, `{"generation":0,"term":0,"revision":0,"replica":"replica-%d","base_index":4}`, followers[0])
			_, err := c.getReplica(leader).proposeEntry(t.Context(), &proposal{kind: entryFence, payload: payload})
			require.ErrorIs(t, err, ErrFenced)
			c.killReplicas(c.ids...)
			c.startReplicas(c.ids...)
			for _, id := range c.ids {
				c.waitForState(id, StateFenced)
			}

			c.killReplicas(c.ids...)
			var backup bytes.Buffer
			require.ErrorIs(t, WriteOfflineBackup(c.getDirectories(source), &listMachine{}, &backup), ErrIncompleteBackup)
			c.restoreReplica(source, backup.Bytes())
			for _, id := range c.ids {
				if id != source {
					c.eraseDirectories(c.getDirectories(id).Data, c.getDirectories(id).Credentials)
					c.joinReplica(source, id)
				}
			}
			c.writeValues(leader, "c")
			c.requireValues(c.ids, "a", "b", "c")
		})
	}
}
