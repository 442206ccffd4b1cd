package store

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReplicasFromBeforeARestoreStopPermanently(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader, _ := c.waitForLeader()
		c.writeValues(leader, "a")
		var backup bytes.Buffer
		require.NoError(t, c.getReplica(leader).WriteBackup(t.Context(), &backup))
		c.killReplicas(c.ids...)
		c.restoreReplica(3, backup.Bytes())

		c.startReplicas(1, 2)
		for range 100 {
			require.Error(t, c.proposeValue(1, "lost"))
			time.Sleep(tickInterval)
		}
		c.requireValues([]uint64{3}, "a")
		c.killReplicas(3)
		for _, id := range []uint64{1, 2} {
			<-c.getReplica(id).exited
			_, err := Open(c.getReplica(id).options)
			require.ErrorContains(t, err, "join it with a token from `vasterline replica add`")
			require.ErrorIs(t, WriteOfflineBackup(c.getDirectories(id), &listMachine{}, io.Discard), ErrIncompleteBackup)
		}
		require.EqualValues(t, 2, c.restoreReplica(1, backup.Bytes()))
	})
}

// requireSuperseded starts replicas from before a restore, and checks that they acknowledge nothing and stop.
func (c *testCluster) requireSuperseded(ids ...uint64) {
	c.startReplicas(ids...)
	for range 100 {
		require.Error(c.t, c.proposeValue(ids[0], "lost"))
		time.Sleep(tickInterval)
	}
	for _, id := range ids {
		c.waitForState(id, StateStopped)
		<-c.getReplica(id).exited
		_, err := Open(c.getReplica(id).options)
		require.ErrorContains(c.t, err, "join it with a token from `vasterline replica add`")
	}
}

func TestReplicasOfAnEarlierRestoreOfTheSameGenerationStop(t *testing.T) {
	runCluster(t, clusterOptions{replicaCount: 1}, func(t *testing.T, c *testCluster) {
		restoreEmptyHost := func(firstRevision uint64) {
			c.eraseDirectories(c.getDirectories(1).Data, c.getDirectories(1).Credentials)
			generation, err := Restore(c.getDirectories(1), Seed{FirstRevision: firstRevision, Members: []Member{newTestMember(1)}, State: []byte(`["a"]`)})
			require.NoError(t, err)
			require.EqualValues(t, 1, generation)
			c.leaderships.Clear()
			c.startReplicas(1)
			c.waitForLeader(1)
		}
		c.killReplicas(1)
		restoreEmptyHost(100)
		c.joinReplica(1, 2)
		c.joinReplica(1, 3)
		c.writeValues(1, "earlier")
		c.killReplicas(1, 2, 3)
		restoreEmptyHost(200)
		c.writeValues(1, "later")
		c.requireSuperseded(2, 3)
		c.requireValues([]uint64{1}, "a", "later")

		c.eraseDirectories(c.getDirectories(2).Data) // Its marker still has the positions of the earlier restore.
		c.joinReplica(1, 2)
		c.requireValues([]uint64{1, 2}, "a", "later")
	})
}

func TestOldReplicasStopIfTheRestoredOneHasAnotherID(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, maxRoundTrip} {
		runCluster(t, clusterOptions{roundTrip: roundTrip}, func(t *testing.T, c *testCluster) {
			leader, _ := c.waitForLeader()
			c.writeValues(leader, "a")
			var backup bytes.Buffer
			require.NoError(t, c.getReplica(leader).WriteBackup(t.Context(), &backup))
			c.killReplicas(c.ids...)
			c.answeringIDs.Store(uint64(3), uint64(4))
			c.restoreReplica(4, backup.Bytes())
			c.requireSuperseded(1, 2)
			c.requireValues([]uint64{4}, "a")
		})
	}
}
