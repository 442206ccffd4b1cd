package store

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

// A diskFault is prepared while the replica runs, and injected after it was killed.
type diskFault func(t *testing.T, c *testCluster, id uint64) (injectFault func())

var diskFaults = map[string]diskFault{
	"empty data": func(_ *testing.T, c *testCluster, id uint64) func() {
		return func() { c.eraseDirectories(c.getDirectories(id).Data) }
	},
	"old data": func(_ *testing.T, c *testCluster, id uint64) func() { return c.copyFiles(c.getLogPath(id)) },
	"corrupt data": func(t *testing.T, c *testCluster, id uint64) func() {
		offset := len(readFile(t, c.getLogPath(id))) - 1
		return func() {
			content := readFile(t, c.getLogPath(id))
			content[offset] ^= 1
			require.NoError(t, os.WriteFile(c.getLogPath(id), content, 0o600))
		}
	},
	"empty data and marker": func(_ *testing.T, c *testCluster, id uint64) func() {
		return func() { c.eraseDirectories(c.getDirectories(id).Data, c.getDirectories(id).Credentials) }
	},
	"old data and marker": func(_ *testing.T, c *testCluster, id uint64) func() {
		return c.copyFiles(c.getMarkerPath(id), c.getLogPath(id))
	},
}

func runDiskFaults(t *testing.T, options clusterOptions, test func(*testing.T, *testCluster, diskFault)) {
	for name, prepareFault := range diskFaults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, options, func(t *testing.T, c *testCluster) { test(t, c, prepareFault) })
		})
	}
}

func TestDamagedFollowerCatchesUpWithoutAnElection(t *testing.T) {
	runDiskFaults(t, clusterOptions{}, func(t *testing.T, c *testCluster, prepareFault diskFault) {
		leader, followers := c.waitForLeader()
		term := c.getReplica(leader).Status().Term
		injectFault := prepareFault(t, c, followers[0])
		c.writeValues(followers[0], "a", "b")
		c.killReplicas(followers[0])
		injectFault()
		c.startReplicas(followers[0])
		c.requireValues(c.ids, "a", "b")
		require.Equal(t, term, c.getReplica(leader).Status().Term)
		c.killReplicas(leader) // The repaired replica's vote is now necessary.
		c.requireValues(followers, "a", "b")
	})
}

// The write "b" is on two of three replicas. One of them loses it and the other is down.
func TestWriteOnTwoReplicasSurvivesRollbackOfOne(t *testing.T) {
	runDiskFaults(t, clusterOptions{}, func(t *testing.T, c *testCluster, prepareFault diskFault) {
		leader, followers := c.waitForLeader()
		damaged, lagging := followers[0], followers[1]
		injectFault := prepareFault(t, c, damaged)
		c.writeValues(leader, "a")
		time.Sleep(2 * retryInterval) // The lagging replica saves its record of the damaged one.
		c.killReplicas(lagging)
		c.writeValues(leader, "b")
		c.killReplicas(leader, damaged)
		injectFault()
		for range 2 { // A restart must not end the recovery.
			c.killReplicas(followers...)
			c.startReplicas(followers...)
			c.requireRefusals(followers...)
			require.Equal(t, StateRecovering, c.getReplica(damaged).Status().State)
		}
		c.startReplicas(leader)
		c.requireValues(c.ids, "a", "b")
	})
}

func TestDamagedMinorityRecoversAfterFullRestart(t *testing.T) {
	runDiskFaults(t, clusterOptions{replicaCount: 5}, func(t *testing.T, c *testCluster, prepareFault diskFault) {
		leader, followers := c.waitForLeader()
		damageLeader, damageFollower := prepareFault(t, c, leader), prepareFault(t, c, followers[0])
		c.writeValues(leader, "a", "b")
		c.killReplicas(c.ids...)
		damageLeader()
		damageFollower()
		c.startReplicas(c.ids...)
		c.requireValues(c.ids, "a", "b")
	})
}

// The rollback brings back an entry that the current leader has overwritten and believes to be replaced.
func TestRollbackDoesNotCommitAnOverwrittenEntry(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		deposed, followers := c.waitForLeader()
		c.cutBothWays(deposed, followers...)
		for range 3 {
			go c.proposeValue(deposed, "overwritten") //nolint:errcheck // The final read checks the outcome.
		}
		time.Sleep(2 * idleTimeout)
		require.Contains(t, string(readFile(t, c.getLogPath(deposed))), "overwritten")
		rollBack := c.copyFiles(c.getLogPath(deposed))
		c.writeValues(followers[0], "a")
		c.healPartitions()
		c.requireValues(c.ids, "a")
		c.killReplicas(deposed)
		rollBack()
		c.startReplicas(deposed)
		c.requireValues(c.ids, "a")
	})
}

func TestDamagedMajorityRefusesService(t *testing.T) {
	runCluster(t, clusterOptions{}, func(_ *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		rollBack := c.copyFiles(c.getLogPath(leader), c.getLogPath(followers[0]))
		c.writeValues(followers[0], "a")
		c.killReplicas(c.ids...)
		rollBack()
		c.startReplicas(c.ids...)
		c.requireRefusals(c.ids...)
	})
}

func TestCorruptLogIsPreservedAndNotServed(t *testing.T) {
	runCluster(t, clusterOptions{replicaCount: 1}, func(t *testing.T, c *testCluster) {
		c.writeValues(1, "a")
		corruptLog := diskFaults["corrupt data"](t, c, 1)
		c.writeValues(1, "b")
		c.killReplicas(1)
		corruptLog()
		expected := readFile(t, c.getLogPath(1))
		for range 2 {
			c.startReplicas(1)
			c.requireRefusals(1)
			c.killReplicas(1)
			require.Equal(t, expected, readFile(t, filepath.Join(c.getDirectories(1).Data, corruptLogFileName)))
		}
	})
}

func TestHighWaterMarkFencesARolledBackCluster(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		c.writeValues(leader, "a")
		time.Sleep(2 * retryInterval)
		var paths []string
		for _, id := range c.ids {
			paths = append(paths, c.getMarkerPath(id), c.getLogPath(id))
		}
		rollBack := c.copyFiles(paths...)
		c.getReplica(followers[0]).pauseFor(2 * tickInterval)
		c.writeValues(leader, "b")
		highWaterMark := HighWaterMark{Term: c.getReplica(leader).Status().Term, Revision: 2}
		require.EqualValues(t, 1, c.getReplica(followers[0]).machine.Revision())
		require.NoError(t, c.getReplica(followers[0]).CheckHighWaterMark(t.Context(), highWaterMark), "a lagging replica is not a rollback")

		c.killReplicas(c.ids...)
		rollBack()
		c.startReplicas(c.ids...)
		c.waitForLeader()
		require.ErrorIs(t, c.getReplica(followers[0]).CheckHighWaterMark(t.Context(), highWaterMark), ErrFenced)
		c.killReplicas(c.ids...)
		c.startReplicas(c.ids...)
		c.requireRefusals(c.ids...)
		require.Equal(t, StateFenced, c.getReplica(1).Status().State)

		var backup bytes.Buffer
		require.ErrorIs(t, c.getReplica(1).WriteBackup(t.Context(), &backup), ErrFenced)
		c.killReplicas(c.ids...)
		require.ErrorIs(t, WriteOfflineBackup(c.getDirectories(1), &listMachine{}, &backup), ErrIncompleteBackup)
		c.restoreReplica(2, backup.Bytes())
		c.requireValues([]uint64{2}, "a")
		require.NoError(t, c.getReplica(2).CheckHighWaterMark(t.Context(), highWaterMark))
	})
}

// A replica forgets the term in which it elected a new leader, and then hears only the previous leader.
func TestRolledBackReplicaRejectsTheDeposedLeader(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		deposed, followers := c.waitForLeader()
		oldTerm, voter := c.getReplica(deposed).Status().Term, followers[1]
		rollBack := c.copyFiles(c.getLogPath(voter))
		c.killReplicas(deposed)
		c.writeValues(voter, "a")
		c.killReplicas(followers...)
		rollBack()
		c.startReplicas(voter)
		require.Equal(t, oldTerm+1, c.getReplica(voter).Status().Term, "Raft rejects only messages of lower terms")
	})
}

// The rollback loses a vote and no entry, so the replica has nothing to catch up on.
func TestRolledBackReplicaDoesNotVoteTwice(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		rollBack := c.copyFiles(c.getLogPath(3))
		requestVote := func(candidate uint64) uint64 {
			time.Sleep(electionTimeout / 2) // The replicas connect, and none campaigns yet.
			voter, vote := c.getReplica(3), make(chan uint64, 1)
			voter.postEvent(func() {
				voter.receiveFrame(candidate, &hello{}, frame{message: &raftpb.Message{
					Type: raftpb.MsgVote.Enum(), From: &candidate, To: new(uint64(3)), Term: new(uint64(5)), LogTerm: new(uint64(4)),
				}})
				vote <- voter.node.BasicStatus().GetVote()
			})
			time.Sleep(tickInterval)
			return <-vote
		}
		require.EqualValues(t, 1, requestVote(1))
		c.killReplicas(c.ids...)
		rollBack()
		c.startReplicas(c.ids...)
		require.Zero(t, requestVote(2))
	})
}

// Only the observer knows of the rollback, and the damaged replica cannot hear it.
func TestReplicaVotesOnlyAfterAMajorityHasCheckedIt(t *testing.T) {
	runCluster(t, clusterOptions{replicaCount: 5}, func(_ *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		candidate, observer, damaged := followers[0], followers[1], followers[2]
		time.Sleep(2 * retryInterval)
		c.cutBothWays(candidate, damaged)
		rollBack := c.copyFiles(c.getMarkerPath(damaged), c.getLogPath(damaged))
		c.writeValues(leader, "a")
		time.Sleep(2 * retryInterval)
		c.killReplicas(candidate, observer)
		c.writeValues(leader, "b")
		c.killReplicas(c.ids...)
		rollBack()
		c.healPartitions()
		c.cutBothWays(observer, damaged)
		c.startReplicas(candidate, damaged, observer)
		// The observer passed its own check before the others failed.
		c.getReplica(observer).postEvent(func() { c.getReplica(observer).isVerified = true })
		c.requireRefusals(candidate)
		c.healPartitions()
		c.startReplicas(leader, followers[3])
		c.requireValues(c.ids, "a", "b")
	})
}
