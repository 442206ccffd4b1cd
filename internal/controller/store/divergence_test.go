package store

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// rollbackCase describes a rollback of one replica with its marker that no running peer can detect.
type rollbackCase struct {
	leaderRole     int // the index of the first leader in (holder, damaged, lagging)
	electionCount  int // that the rollback erases
	lostWriteCount int
}

// rolledBackCluster has lost writes on all replicas but holder, which is stopped.
type rolledBackCluster struct {
	*testCluster
	holder        uint64
	others        []uint64
	expected      []string
	highWaterMark HighWaterMark // of a PoP that saw every write
}

func runRollbackCases(t *testing.T, options clusterOptions, test func(*testing.T, *rolledBackCluster)) {
	for index := range 12 {
		rollback := rollbackCase{leaderRole: index % 3, electionCount: index / 3 % 2 * 2, lostWriteCount: 1 + index/6*9}
		t.Run(fmt.Sprintf("%+v", rollback), func(t *testing.T) {
			t.Parallel()
			runCluster(t, options, func(t *testing.T, c *testCluster) { test(t, c.loseWrites(rollback)) })
		})
	}
}

func (c *testCluster) loseWrites(rollback rollbackCase) *rolledBackCluster {
	leader, followers := c.waitForLeader()
	ids := slices.Insert(followers, rollback.leaderRole, leader)
	holder, damaged, lagging := ids[0], ids[1], ids[2]
	expected := []string{"common"}
	c.writeValues(leader, expected...)
	time.Sleep(2 * retryInterval)
	rollBack := c.copyFiles(c.getMarkerPath(damaged), c.getLogPath(damaged))
	c.killReplicas(lagging)
	for range rollback.electionCount {
		c.waitForLeader(holder, damaged)
		c.killReplicas(holder, damaged)
		c.startReplicas(holder, damaged)
	}
	c.waitForLeader(holder, damaged)
	for index := range rollback.lostWriteCount {
		expected = append(expected, fmt.Sprint("lost-", index))
	}
	c.writeValues(holder, expected[1:]...)
	time.Sleep(2 * retryInterval)
	highWaterMark := HighWaterMark{Term: c.getReplica(holder).Status().Term, Revision: uint64(len(expected))}
	c.cutPower(holder, damaged)
	rollBack()
	c.leaderships.Clear() // No running replica remembers the erased terms, so they are elected again.
	return &rolledBackCluster{c, holder, ids[1:], expected, highWaterMark}
}

// requireRepair starts the holder, and checks that no write is lost and that any two replicas are a majority again.
func (c *rolledBackCluster) requireRepair() {
	c.startReplicas(c.holder)
	start := time.Now()
	c.waitUntil("every replica serves the lost writes", func() bool {
		return !slices.ContainsFunc(c.ids, func(id uint64) bool {
			return c.getReplica(id).Barrier(c.t.Context()) != nil || !slices.Equal(c.expected, c.getReplica(id).machine.getValues())
		})
	})
	c.t.Log("repaired after", time.Since(start))
	for _, id := range c.ids {
		c.requireValues(c.ids, c.expected...)
		c.killReplicas(id)
		leader, _ := c.waitForLeader(slices.DeleteFunc(slices.Clone(c.ids), func(other uint64) bool { return other == id })...)
		c.writeValues(leader, "later")
		c.expected = append(c.expected, "later")
		c.startReplicas(id)
	}
	c.requireValues(c.ids, c.expected...)
	c.killReplicas(c.ids...)
	require.NoError(c.t, WriteOfflineBackup(c.getDirectories(c.holder), &listMachine{}, io.Discard))
}

func TestReturningReplicaRestoresLostWrites(t *testing.T) {
	runRollbackCases(t, clusterOptions{}, func(_ *testing.T, c *rolledBackCluster) {
		c.startReplicas(c.others...)
		c.waitForLeader(c.others...)
		time.Sleep(time.Second)
		c.requireRepair()
	})
}

func TestPoPsAreAskedAfterAStartWithoutAllReplicas(t *testing.T) {
	options := clusterOptions{compactionSize: 1, hasPoP: true}
	runRollbackCases(t, options, func(t *testing.T, c *rolledBackCluster) {
		c.startReplicas(c.others...)
		time.AfterFunc(highWaterMarkTimeout-retryInterval, func() {
			for _, id := range c.others {
				c.getReplica(id).ObserveHighWaterMark(c.highWaterMark)
			}
		})
		for range 20 {
			for _, id := range c.others {
				require.ErrorIs(t, c.proposeValue(id, "refused"), ErrRefused)
				require.ErrorIs(t, c.getReplica(id).Barrier(t.Context()), ErrRefused)
			}
			time.Sleep(retryInterval)
		}
		c.waitForState(c.others[0], StateFenced)
		c.requireRepair()
		require.NoError(t, c.getReplica(c.others[0]).CheckHighWaterMark(t.Context(), c.highWaterMark))
	})
}

func TestUnreachablePoPDelaysOnlyAStartWithoutAllReplicas(t *testing.T) {
	runCluster(t, clusterOptions{hasPoP: true}, func(t *testing.T, c *testCluster) {
		start := time.Now()
		_, followers := c.waitForLeader()
		require.Less(t, time.Since(start), highWaterMarkTimeout)
		c.writeValues(followers[0], "a")
		c.killReplicas(c.ids...)
		c.startReplicas(followers...)
		c.requireValues(followers, "a")
	})
}

func TestConflictingWritesStopServiceAndAreAllKept(t *testing.T) {
	runRollbackCases(t, clusterOptions{compactionSize: 1}, func(t *testing.T, c *rolledBackCluster) {
		c.startReplicas(c.others...)
		leader, _ := c.waitForLeader(c.others...)
		c.writeValues(leader, "x", "y", "z")
		time.Sleep(time.Second)
		c.startReplicas(c.holder)
		time.Sleep(10 * time.Second)
		c.requireRefusals(c.ids...)
		c.killReplicas(c.ids...)
		for id, expected := range map[uint64][]string{c.holder: c.expected, leader: {"common", "x", "y", "z"}} {
			machine := &listMachine{}
			require.ErrorIs(t, WriteOfflineBackup(c.getDirectories(id), machine, new(bytes.Buffer)), ErrIncompleteBackup)
			require.Equal(t, expected, machine.getValues())
		}
	})
}

// Both directories are restored from a file-level backup, and no PoP is reachable.
func TestCopiedMarkerDoesNotVoteWithoutTheOtherReplicas(t *testing.T) {
	runRollbackCases(t, clusterOptions{}, func(t *testing.T, c *rolledBackCluster) {
		path := c.getMarkerPath(c.others[0])
		require.NoError(t, os.WriteFile(path+".copy", readFile(t, path), 0o600))
		require.NoError(t, os.Rename(path+".copy", path))
		for range 2 { // A restart must not end the wait.
			c.killReplicas(c.others...)
			c.startReplicas(c.others...)
			c.requireRefusals(c.others...)
		}
		c.requireRepair()
	})
}

func TestTwoOfFiveDistantReplicasRestoreLostWrites(t *testing.T) {
	for rotation := range 5 {
		runCluster(t, clusterOptions{replicaCount: 5, roundTrip: 300 * time.Millisecond}, func(_ *testing.T, c *testCluster) {
			leader, followers := c.waitForLeader()
			ids := slices.Insert(followers, rotation, leader)
			holders, damaged, lagging := ids[:2], ids[2], ids[3:]
			time.Sleep(2 * retryInterval)
			rollBack := c.copyFiles(c.getMarkerPath(damaged), c.getLogPath(damaged))
			c.killReplicas(lagging...)
			c.waitForLeader(ids[:3]...)
			c.writeValues(holders[0], "a", "b")
			time.Sleep(retryInterval)
			c.killReplicas(ids[:3]...)
			rollBack()
			c.leaderships.Clear()
			c.startReplicas(ids[2:]...)
			c.waitForLeader(ids[2:]...)
			c.startReplicas(holders[1])
			(&rolledBackCluster{testCluster: c, holder: holders[0], expected: []string{"a", "b"}}).requireRepair()
		})
	}
}
