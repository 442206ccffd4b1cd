package store

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) runCopy(source, destination string) {
	output, err := exec.CommandContext(c.t.Context(), "cp", "--archive", "--no-target-directory", source, destination).CombinedOutput()
	require.NoError(c.t, err, "%s", output)
}

// archiveReplicas copies both directories of stopped replicas. The returned function puts new files with that content in their place.
func (c *testCluster) archiveReplicas(ids ...uint64) (restoreFiles func()) {
	archives := map[string]string{}
	for _, id := range ids {
		for _, directory := range []string{c.getDirectories(id).Data, c.getDirectories(id).Credentials} {
			archives[directory] = c.t.TempDir()
			c.runCopy(directory, archives[directory])
		}
	}
	return func() {
		for directory, archive := range archives {
			// The old files remain, so that no inode number is reused within the resolution of creation times.
			require.NoError(c.t, os.Rename(directory, filepath.Join(c.t.TempDir(), "replaced")))
			c.runCopy(archive, directory)
		}
	}
}

// restoreFirstReplica grows a cluster of one to three, and then stops replica 1 and restores its files from before the growth.
func (c *testCluster) restoreFirstReplica() {
	c.writeValues(1, "a")
	c.killReplicas(1)
	restoreFiles := c.archiveReplicas(1)
	c.startReplicas(1)
	c.waitForLeader()
	c.joinReplica(1, 2)
	c.joinReplica(1, 3)
	c.ids = []uint64{1, 2, 3}
	c.writeValues(2, "b")
	c.killReplicas(1)
	restoreFiles()
	c.waitForLeader(2, 3)
}

func TestCopyOfASoleVoterWaitsForLaterMembers(t *testing.T) {
	runCluster(t, clusterOptions{replicaCount: 1}, func(t *testing.T, c *testCluster) {
		c.restoreFirstReplica()
		c.cutBothWays(1, 2, 3)
		c.startReplicas(1)
		for end := time.Now().Add(idleTimeout + dialTimeout); time.Now().Before(end); time.Sleep(tickInterval) {
			require.ErrorIs(t, c.getReplica(1).Barrier(t.Context()), ErrRefused)
			require.ErrorIs(t, c.proposeValue(1, "refused"), ErrRefused)
		}
		c.healPartitions()
		c.requireValues(c.ids, "a", "b")
	})
}

func TestIsolatedCopyOfASoleVoterServesNoStaleRead(t *testing.T) {
	runCluster(t, clusterOptions{replicaCount: 1}, func(_ *testing.T, c *testCluster) {
		c.restoreFirstReplica()
		c.cutBothWays(1, 2, 3)
		c.leaderships.Clear() // The copy does not know the later terms.
		c.startReplicas(1)
		time.Sleep(time.Minute)
		c.requireRefusals(1)
		c.healPartitions()
		c.requireValues(c.ids, "a", "b")
	})
}

func TestIsolatedCopiesOfAllFormerVotersServeNoStaleRead(t *testing.T) {
	runCluster(t, clusterOptions{replicaCount: 2}, func(_ *testing.T, c *testCluster) {
		c.waitForLeader()
		c.killReplicas(1, 2)
		restoreFiles := c.archiveReplicas(1, 2)
		c.startReplicas(1, 2)
		c.waitForLeader()
		for _, id := range []uint64{3, 4, 5} {
			c.joinReplica(1, id)
		}
		c.writeValues(3, "a")
		c.killReplicas(1, 2)
		restoreFiles()
		c.cutBothWays(1, 3, 4, 5)
		c.cutBothWays(2, 3, 4, 5)
		c.leaderships.Clear()
		c.startReplicas(1, 2)
		c.requireRefusals(1, 2)
		c.healPartitions()
		c.requireValues([]uint64{1, 2, 3, 4, 5}, "a")
	})
}

func TestCopiesBesideAnOutdatedVoterServeNoStaleRead(t *testing.T) {
	runCluster(t, clusterOptions{}, func(_ *testing.T, c *testCluster) {
		c.waitForLeader()
		c.killReplicas(c.ids...)
		restoreFiles := c.archiveReplicas(2, 3)
		c.startReplicas(2, 3)
		c.waitForLeader(2, 3)
		c.joinReplica(2, 4)
		c.joinReplica(2, 5)
		c.writeValues(4, "a")
		c.killReplicas(2, 3, 4, 5)
		restoreFiles()
		c.leaderships.Clear()
		c.startReplicas(c.ids...)
		c.requireRefusals(c.ids...)
		c.startReplicas(4, 5)
		c.requireValues([]uint64{1, 2, 3, 4, 5}, "a")
	})
}

func TestCopyFromBeforeTheFirstStartIsRecognized(t *testing.T) {
	runCluster(t, clusterOptions{replicaCount: 1}, func(t *testing.T, c *testCluster) {
		require.NoError(t, Bootstrap(c.getDirectories(2), Seed{Members: []Member{newTestMember(2)}, State: []byte("[]")}))
		c.archiveReplicas(2)()
		c.startReplicas(2)
		time.Sleep(idleTimeout + dialTimeout)
		require.ErrorContains(t, c.proposeValue(2, "refused"), "files are a copy")
	})
}

func TestMarkerOverwrittenInPlaceIsACopy(t *testing.T) {
	for name, overwrite := range map[string]func(c *testCluster, archive, directory string){
		"directory": (*testCluster).runCopy,
		"only the marker": func(c *testCluster, archive, directory string) {
			c.runCopy(filepath.Join(archive, markerFileName), filepath.Join(directory, markerFileName))
		},
		"directory without newer files": func(c *testCluster, archive, directory string) {
			file, err := openSequenceFile(directory)
			require.NoError(c.t, err)
			require.NoError(c.t, os.Rename(filepath.Join(directory, file.name), filepath.Join(c.root, file.name)))
			c.runCopy(archive, directory)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				holder, followers := c.waitForLeader()
				c.killReplicas(followers...)
				archive, directory := t.TempDir(), c.getDirectories(followers[0]).Credentials
				c.runCopy(directory, archive)
				rollBackLog := c.copyFiles(c.getLogPath(followers[0]))
				c.startReplicas(followers[0])
				c.waitForLeader(holder, followers[0])
				c.writeValues(holder, "a")
				c.killReplicas(c.ids...)
				rollBackLog()
				overwrite(c, archive, directory)
				for range 2 { // A restart must not end the wait.
					c.killReplicas(followers...)
					c.startReplicas(followers...)
					c.requireRefusals(followers...)
				}
				c.startReplicas(holder)
				c.requireValues(c.ids, "a")
			})
		})
	}
}

// The service's unit changes the owner of every file before each start.
func TestChangeOfOwnerMakesNoCopy(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		c.writeValues(leader, "a")
		c.cutPower(c.ids...)
		paths, err := filepath.Glob(filepath.Join(c.root, "*", "*"))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Chown(path, os.Getuid(), os.Getgid()))
		}
		c.startReplicas(followers...)
		c.requireValues(followers, "a")
	})
}

func TestCopiesDoNotVouchForEachOther(t *testing.T) {
	for _, isOneMarkerDeleted := range []bool{false, true} {
		runCluster(t, clusterOptions{replicaCount: 5}, func(t *testing.T, c *testCluster) {
			c.waitForLeader()
			c.killReplicas(c.ids...)
			restoreFiles := c.archiveReplicas(2, 3)
			c.startReplicas(1, 2, 3)
			c.waitForLeader(1, 2, 3)
			c.writeValues(1, "a")
			c.killReplicas(c.ids...)
			restoreFiles()
			if isOneMarkerDeleted {
				require.NoError(t, os.Remove(c.getMarkerPath(2)))
			}
			c.startReplicas(c.ids[1:]...)
			c.requireRefusals(c.ids[1:]...)
			c.startReplicas(1)
			c.requireValues(c.ids, "a")
		})
	}
}

// The clone runs after the original, because the harness has one process for each ID. Replica 1 cannot see the difference.
func TestCloneAtNewAddressesFormsNoSecondMajority(t *testing.T) {
	runCluster(t, clusterOptions{}, func(_ *testing.T, c *testCluster) {
		c.addresses.Store(uint64(2), newTestMember(2).Addresses)
		c.killReplicas(2)
		c.startReplicas(2)
		c.waitForLeader()
		time.Sleep(2 * retryInterval)
		installClone := c.copyFiles(c.getMarkerPath(2), c.getLogPath(2))
		c.cutBothWays(1, 2, 3)
		c.waitForLeader(2, 3)
		c.writeValues(2, "a")
		c.killReplicas(2)
		installClone()
		c.addresses.Store(uint64(2), []string{"new-address"})
		c.healPartitions()
		c.cutBothWays(3, 1, 2)
		c.leaderships.Clear()
		c.startReplicas(2)
		c.requireRefusals(1, 2)
		c.healPartitions()
		c.requireValues(c.ids, "a")
	})
}

func TestReplicaAtNewAddressesNeedsAConfirmationWhileAPeerIsDown(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		for _, addresses := range [][]string{newTestMember(2).Addresses, {"new-address"}} {
			c.waitForLeader()
			c.writeValues(1, addresses[0])
			c.killReplicas(2)
			c.addresses.Store(uint64(2), addresses)
			c.startReplicas(2)
		}
		c.killReplicas(3)
		c.requireRefusals(2)
		c.killReplicas(2)
		wasCopy, err := ConfirmFiles(c.getDirectories(2), c.getAddresses(2))
		require.NoError(t, err)
		require.True(t, wasCopy)
		c.startReplicas(2)
		c.requireValues([]uint64{1, 2}, "address-2", "new-address")
	})
}

// restartAtAddress restarts replicas at once, each with an address that begins with prefix.
func (c *testCluster) restartAtAddress(prefix string, ids ...uint64) {
	c.killReplicas(ids...)
	for _, id := range ids {
		c.addresses.Store(id, []string{fmt.Sprint(prefix, id)})
	}
	c.startReplicas(ids...)
}

func TestAllReplicasButOneChangeTheirAddressesAtOnce(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		runCluster(t, clusterOptions{replicaCount: replicaCount}, func(_ *testing.T, c *testCluster) {
			c.restartAtAddress("address-", c.ids...)
			c.waitForLeader()
			c.writeValues(1, "a")
			c.restartAtAddress("new-address-", c.ids[1:]...)
			c.requireValues(c.ids, "a")
		})
	}
}

func TestSoleReplicaThatHadAPeerChangesItsAddress(t *testing.T) {
	runCluster(t, clusterOptions{replicaCount: 2}, func(t *testing.T, c *testCluster) {
		c.restartAtAddress("address-", c.ids...)
		c.waitForLeader()
		require.NoError(t, c.getReplica(1).RemoveMember(t.Context(), 2))
		c.killReplicas(2)
		c.waitForLeader(1)
		c.writeValues(1, "a")
		c.restartAtAddress("new-address-", 1)
		c.requireValues([]uint64{1}, "a")
	})
}

func TestClusterServesAfterAllFilesWereMoved(t *testing.T) {
	for replicaCount := 1; replicaCount <= 5; replicaCount++ {
		runCluster(t, clusterOptions{replicaCount: replicaCount}, func(t *testing.T, c *testCluster) {
			leader, followers := c.waitForLeader()
			c.writeValues(leader, "a")
			c.killReplicas(followers...)
			_ = c.proposeValue(leader, "b") // The logs now differ in length.
			c.killReplicas(leader)
			c.archiveReplicas(c.ids...)()
			c.startReplicas(c.ids...)
			// The one with the longest log need not be confirmed.
			for _, confirmed := range append(followers, leader)[:(replicaCount+1)/2] {
				c.requireRefusals(c.ids...)
				c.killReplicas(confirmed)
				for _, expected := range []bool{true, false} {
					wasCopy, err := ConfirmFiles(c.getDirectories(confirmed), nil)
					require.NoError(t, err)
					require.Equal(t, expected, wasCopy)
				}
				c.startReplicas(confirmed)
			}
			c.requireValues(c.ids, "a", "b")

			c.killReplicas(c.ids...) // The markers are no longer copies.
			majority := c.ids[:replicaCount/2+1]
			c.startReplicas(majority...)
			c.requireValues(majority, "a", "b")
		})
	}
}

func TestAllReplicasButOneAreConfirmedAtNewAddresses(t *testing.T) {
	runCluster(t, clusterOptions{replicaCount: 5}, func(t *testing.T, c *testCluster) {
		c.restartAtAddress("address-", c.ids...)
		c.waitForLeader()
		c.killReplicas(1) // It alone keeps its address, but its log is then too short to win an election.
		leader, _ := c.waitForLeader(c.ids[1:]...)
		c.writeValues(leader, "a")
		c.killReplicas(c.ids[1:]...)
		for _, id := range c.ids[1:] {
			c.addresses.Store(id, []string{fmt.Sprint("new-address-", id)})
			wasCopy, err := ConfirmFiles(c.getDirectories(id), c.getAddresses(id))
			require.NoError(t, err)
			require.True(t, wasCopy)
		}
		c.startReplicas(c.ids...)
		c.requireValues(c.ids, "a")
	})
}
