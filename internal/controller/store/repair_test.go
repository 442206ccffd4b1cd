package store

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vasterline.dev/vasterline/internal/knownbug"
)

const revertedVolumeJournal = "journal/bug-reverted-volume.md"

// loseChange runs change while only the leader and one follower run, cuts their power, and reverts that
// follower's volume. It returns once the followers serve.
func (c *testCluster) loseChange(change func(holder uint64)) *rolledBackCluster {
	holder, others := c.waitForLeader()
	c.writeValues(holder, "common")
	time.Sleep(2 * retryInterval)
	rollBack := c.copyFiles(c.getMarkerPath(others[0]), c.getLogPath(others[0]))
	c.killReplicas(others[1])
	change(holder)
	c.cutPower(holder, others[0])
	rollBack()
	c.leaderships.Clear()
	c.startReplicas(others...)
	c.waitForLeader(others...)
	return &rolledBackCluster{testCluster: c, holder: holder, others: others, expected: []string{"common", "lost"}}
}

func TestWriteReturnsAfterAPowerLossSoonAfterItsCommit(t *testing.T) {
	runCluster(t, clusterOptions{}, func(_ *testing.T, c *testCluster) {
		c.loseChange(func(holder uint64) {
			c.writeValues(holder, "lost")
			time.Sleep(10 * time.Millisecond)
		}).requireRepair()
	})
}

func TestWriteReturnsAfterManyElections(t *testing.T) {
	runCluster(t, clusterOptions{roundTrip: time.Millisecond}, func(_ *testing.T, cluster *testCluster) {
		c := cluster.loseWrites(rollbackCase{lostWriteCount: 1})
		c.startReplicas(c.others...)
		for range 300 {
			_, followers := c.waitForLeader(c.others...)
			c.transferLeadership(followers[0])
		}
		c.requireRepair()
	})
}

func TestStateLargerThanACommandIsAdopted(t *testing.T) {
	runCluster(t, clusterOptions{compactionSize: 4 * MaxCommandSize}, func(t *testing.T, cluster *testCluster) {
		value := strings.Repeat("a", MaxCommandSize)
		c := cluster.loseChange(func(holder uint64) {
			cluster.writeValues(holder, value)
			time.Sleep(2 * retryInterval)
		})
		c.startReplicas(c.holder)
		c.waitUntil("a read shows the write", func() bool {
			read := runRead(t.Context(), c.getReplica(c.others[0]))
			return read.err == nil && slices.Contains(read.values, value)
		})
	})
}

func TestRejectedCommandCausesNoConflict(t *testing.T) {
	runRollbackCases(t, clusterOptions{}, func(t *testing.T, c *rolledBackCluster) {
		c.startReplicas(c.others...)
		leader, _ := c.waitForLeader(c.others...)
		c.writeValues(leader, rejectedCommand)
		if c.highWaterMark.Term < c.getReplica(leader).Status().Term {
			c.requireRepair()
			return
		}
		// The holder can win the next election, and the others would have to discard the rejection.
		c.startReplicas(c.holder)
		time.Sleep(15 * time.Second)
		read := runRead(t.Context(), c.getReplica(leader))
		require.True(t, read.err != nil || slices.Equal(c.expected, read.values), "read %v", read.values)
		knownbug.ExpectFailure(t, revertedVolumeJournal, knownbug.Nondeterministic, func(t require.TestingT) { require.NoError(t, read.err) })
	})
}

func TestRevertedVolumeCausesNoStaleRead(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		c := cluster.loseChange(func(holder uint64) { cluster.writeValues(holder, "lost") })
		read := runRead(t.Context(), c.getReplica(c.others[0]))
		knownbug.ExpectFailure(t, revertedVolumeJournal, knownbug.Deterministic, func(t require.TestingT) {
			require.True(t, read.err != nil || slices.Equal(c.expected, read.values), "read %v", read.values)
		})
	})
}

func TestWriteReturnsAfterAPowerLossAtItsCommit(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		c := cluster.loseChange(func(holder uint64) { cluster.writeValues(holder, "lost") })
		c.startReplicas(c.holder)
		c.waitForLeader()
		read := runRead(t.Context(), c.getReplica(c.holder))
		require.NoError(t, read.err)
		knownbug.ExpectFailure(t, revertedVolumeJournal, knownbug.Deterministic, func(t require.TestingT) {
			require.Equal(t, c.expected, read.values)
		})
	})
}

func TestLostMembershipChangeReturns(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		c := cluster.loseChange(func(holder uint64) {
			require.NoError(t, cluster.getReplica(holder).AddMember(t.Context(), newTestMember(4)))
			time.Sleep(2 * retryInterval)
		})
		c.startReplicas(c.holder)
		time.Sleep(time.Minute)
		replica := c.getReplica(c.others[0])
		err := replica.Barrier(t.Context())
		require.True(t, err != nil || len(replica.Members()) == 4, "the cluster serves without the change")
		knownbug.ExpectFailure(t, revertedVolumeJournal, knownbug.Deterministic, func(t require.TestingT) { require.NoError(t, err) })
	})
}

// The returning replica has the highest term and wins the next election, but only the others have new writes.
func TestErasedElectionsWithoutWritesCauseNoConflict(t *testing.T) {
	for leaderRole := range 3 {
		runCluster(t, clusterOptions{}, func(_ *testing.T, cluster *testCluster) {
			c := cluster.loseWrites(rollbackCase{leaderRole: leaderRole, electionCount: 4})
			c.startReplicas(c.others...)
			leader, _ := c.waitForLeader(c.others...)
			c.writeValues(leader, "x")
			time.Sleep(2 * retryInterval)
			c.killReplicas(c.others...)
			c.startReplicas(c.others...)
			c.expected = append(c.expected, "x")
			c.requireRepair()
		})
	}
}

func TestPoPThatNamesALostRejectionCausesNoFence(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		var highWaterMark HighWaterMark
		c := cluster.loseChange(func(holder uint64) {
			cluster.writeValues(holder, rejectedCommand)
			time.Sleep(2 * retryInterval)
			highWaterMark = cluster.buildHighWaterMark(holder)
		})
		c.expected = []string{"common"}
		c.requireRepair()
		require.NoError(t, c.getReplica(c.holder).CheckHighWaterMark(t.Context(), highWaterMark))
	})
}
