package store

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// restoreReplica restores and starts a stopped replica, and returns its generation.
func (c *testCluster) restoreReplica(id uint64, backup []byte) uint8 {
	seed, err := ReadBackup(bytes.NewReader(backup))
	require.NoError(c.t, err)
	seed.Members = []Member{newTestMember(id)}
	generation, err := Restore(c.getDirectories(id), seed)
	require.NoError(c.t, err)
	c.startReplicas(id)
	c.waitForLeader(id)
	return generation
}

func TestBootstrapRunsOnlyOnce(t *testing.T) {
	runCluster(t, clusterOptions{replicaCount: 1}, func(t *testing.T, c *testCluster) {
		directories, seed := c.getDirectories(1), Seed{Members: []Member{newTestMember(1)}}
		require.ErrorContains(t, Bootstrap(directories, seed), "is a controller running")
		c.killReplicas(1)
		require.ErrorContains(t, Bootstrap(directories, seed), "already holds one")
		c.eraseDirectories(directories.Data)
		require.ErrorContains(t, Bootstrap(directories, seed), "already belongs to one")
		for _, members := range [][]Member{nil, {{ID: 0}}, {{ID: 1}, {ID: 1}}} {
			require.ErrorIs(t, Bootstrap(c.getDirectories(2), Seed{Members: members}), ErrInvalid)
		}
	})
}

func TestRestoreFromSurvivorRebuildsTheCluster(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.waitForLeader()
		c.writeValues(1, "a", "b")
		c.cutPower(c.ids...)
		var backup bytes.Buffer
		require.NoError(t, WriteOfflineBackup(c.getDirectories(1), &listMachine{}, &backup))
		rollBack := c.copyFiles(c.getLogPath(2))
		require.EqualValues(t, 1, c.restoreReplica(1, backup.Bytes()))
		c.writeValues(1, "c")

		for _, id := range c.ids[1:] {
			c.startReplicas(id)
			require.NoError(t, c.getReplica(1).AddMember(t.Context(), newTestMember(id)))
			<-c.getReplica(id).exited
			require.ErrorContains(t, c.getReplica(id).runErr, "join it with a token from `vasterline replica add`")
			c.eraseDirectories(c.getDirectories(id).Data)
			c.joinReplica(1, id)
		}
		c.requireValues(c.ids, "a", "b", "c")

		c.killReplicas(2)
		rollBack() // to the previous generation
		c.startReplicas(2)
		c.requireValues(c.ids, "a", "b", "c")
	})
}

func TestRestoreExceedsEveryKnownGeneration(t *testing.T) {
	runCluster(t, clusterOptions{replicaCount: 1}, func(t *testing.T, c *testCluster) {
		c.writeValues(1, "a")
		var backup bytes.Buffer
		require.NoError(t, c.getReplica(1).WriteBackup(t.Context(), &backup))
		for _, expected := range []uint8{1, 2} {
			c.killReplicas(1)
			c.eraseDirectories(c.getDirectories(1).Data)
			require.Equal(t, expected, c.restoreReplica(1, backup.Bytes()))
		}
		require.ErrorIs(t, c.getReplica(1).CheckHighWaterMark(t.Context(), HighWaterMark{Generation: 7}), ErrFenced)
		c.killReplicas(1)
		require.EqualValues(t, 8, c.restoreReplica(1, backup.Bytes()))
		c.requireValues(c.ids, "a")

		_, err := ReadBackup(bytes.NewReader(backup.Bytes()[:backup.Len()-1]))
		require.ErrorContains(t, err, "truncated")
	})
}

func TestOfflineBackupOfARemovedReplicaIsIncomplete(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		remaining := followers[1]
		writeBackup := func(id uint64) error { return WriteOfflineBackup(c.getDirectories(id), &listMachine{}, io.Discard) }
		for _, removed := range []uint64{followers[0], leader} {
			require.NoError(t, c.getReplica(remaining).RemoveMember(t.Context(), removed))
			c.waitForState(removed, StateRemoved)
			time.Sleep(time.Minute)
			c.writeValues(remaining, fmt.Sprint("without ", removed))
			c.killReplicas(removed)
			require.ErrorIs(t, writeBackup(removed), ErrIncompleteBackup)
			c.startReplicas(removed)
			time.Sleep(time.Minute)
			c.killReplicas(removed)
			require.ErrorContains(t, writeBackup(removed), "removed from the cluster")
		}
		c.killReplicas(remaining)
		require.NoError(t, writeBackup(remaining))
	})
}

func TestReplicaLearnsOfARemovalThatItMissed(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		removed := followers[0]
		c.killReplicas(removed)
		require.NoError(t, c.getReplica(leader).RemoveMember(t.Context(), removed))
		time.Sleep(10 * time.Second)
		c.startReplicas(removed)
		c.waitForState(removed, StateRemoved)
		c.writeValues(leader, "a")
		c.killReplicas(removed)
		require.ErrorIs(t, WriteOfflineBackup(c.getDirectories(removed), &listMachine{}, io.Discard), ErrIncompleteBackup)
	})
}
