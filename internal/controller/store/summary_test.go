package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// transferLeadership makes successor lead without a restart or a loss of contact.
func (c *testCluster) transferLeadership(successor uint64) {
	c.t.Helper()
	leaderID, _ := c.waitForLeader()
	leader := c.getReplica(leaderID)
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
