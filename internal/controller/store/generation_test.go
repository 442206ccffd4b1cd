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
			require.ErrorContains(t, err, "empty its data directory")
			require.ErrorIs(t, WriteOfflineBackup(c.getDirectories(id), &listMachine{}, io.Discard), ErrIncompleteBackup)
		}
		require.EqualValues(t, 2, c.restoreReplica(1, backup.Bytes()))
	})
}
