package store

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
)

func (c *testCluster) listUnreadyIDs(observer uint64) (ids []uint64) {
	members, err := c.getReplica(observer).ListUnreadyMembers(c.t.Context())
	assert.NoError(c.t, err)
	for _, member := range members {
		ids = append(ids, member.ID)
	}
	return ids
}

// After each fault, the leader still counts both followers as reachable and intact.
func TestVoterThatCannotCommitIsUnreadyAndBlocksARemoval(t *testing.T) {
	for name, injectFault := range map[string]func(c *testCluster, leader uint64, followers []uint64){
		"just killed":    func(c *testCluster, _ uint64, followers []uint64) { c.killReplicas(followers[0]) },
		"cannot receive": func(c *testCluster, leader uint64, followers []uint64) { c.cutOneWay(leader, followers[0]) },
		"partitioned":    func(c *testCluster, _ uint64, followers []uint64) { c.cutOneWay(followers[0], followers[1]) },
		"stalled disk": func(c *testCluster, _ uint64, followers []uint64) {
			c.getReplica(followers[0]).syncDelay.Store(int64(time.Hour))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				leader, followers := c.waitForLeader()
				for _, id := range c.ids {
					require.Empty(t, c.listUnreadyIDs(id))
				}
				injectFault(c, leader, followers)
				var probe sync.WaitGroup
				probe.Go(func() { assert.Contains(t, c.listUnreadyIDs(leader), followers[0]) })
				require.ErrorContains(t, c.getReplica(leader).RemoveMember(t.Context(), leader), "only 1 of 2 voters")
				probe.Wait()
				c.writeValues(leader, "a")
			})
		})
	}
}

func TestOverlappingProbesSucceed(t *testing.T) {
	runCluster(t, clusterOptions{replicaCount: 5, roundTrip: maxRoundTrip}, func(t *testing.T, c *testCluster) {
		_, followers := c.waitForLeader()
		c.getReplica(followers[0]).syncDelay.Store(int64(200 * time.Millisecond))
		var probes sync.WaitGroup
		for index := range 200 {
			probes.Go(func() { assert.Empty(t, c.listUnreadyIDs(c.ids[index%5])) })
			time.Sleep(30 * time.Millisecond)
		}
		probes.Wait()
	})
}

func TestStatusReportsAStalledVoter(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		isStalled := func() bool { return c.getReplica(leader).Status().Members[followers[0]-1].IsStalled }
		require.Never(t, isStalled, 2*peerStallTimeout, tickInterval)
		c.getReplica(followers[0]).syncDelay.Store(int64(10 * time.Second))
		c.writeValues(leader, "a")
		c.waitUntil("the follower is stalled", isStalled)
		c.getReplica(followers[0]).syncDelay.Store(0)
		c.waitUntil("the follower is not stalled", func() bool { return !isStalled() })
	})
}

func TestRenumberedReplicaRejoins(t *testing.T) {
	for _, restartedIDs := range [][]uint64{{3}, {1, 2, 3}} {
		runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
			c.waitForLeader()
			c.killReplicas(restartedIDs...)
			moved := Member{ID: 3, Addresses: []string{"new-address"}}
			c.addresses.Store(moved.ID, moved.Addresses)
			c.startReplicas(restartedIDs...)
			c.waitForLeader()
			require.NoError(t, c.getReplica(3).AddMember(t.Context(), moved))
			c.writeValues(3, "a")
			c.requireValues(c.ids, "a")
		})
	}
}

// The leader's last frames are lost at each moment of its removal, and it is stopped as soon as that is acknowledged.
func TestAcknowledgedRemovalLeavesAWorkingCluster(t *testing.T) {
	successCount := 0
	for cutDelay := time.Duration(0); cutDelay < time.Second; cutDelay += 20 * time.Millisecond {
		runCluster(t, clusterOptions{replicaCount: 2}, func(t *testing.T, c *testCluster) {
			leader, followers := c.waitForLeader()
			defer time.AfterFunc(cutDelay, func() { c.cutOneWay(leader, followers...) }).Stop()
			if c.getReplica(leader).RemoveMember(t.Context(), leader) == nil {
				successCount++
				c.killReplicas(leader)
				c.waitForLeader(followers...)
			}
		})
	}
	require.Positive(t, successCount)
}

func TestEmptiedReplicaOnASlowLinkGetsOneSnapshot(t *testing.T) {
	const snapshotSize = 4 << 20
	runCluster(t, clusterOptions{timePerByte: 800 * time.Nanosecond, compactionSize: snapshotSize}, func(t *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		expected := []string{strings.Repeat("a", snapshotSize), strings.Repeat("b", 2*largeMessageSize)}
		c.writeValues(leader, expected[0])
		time.Sleep(time.Second)
		c.killReplicas(followers[0])
		c.eraseDirectories(c.getDirectories(followers[0]).Data)
		c.writeValues(leader, expected[1])
		var sentBytes atomic.Int64
		c.observeWrite.Store(new(func(_, _ uint64, size int) { sentBytes.Add(int64(size)) }))
		c.startReplicas(followers[0])
		c.waitForLeader()
		c.killReplicas(followers[1])
		c.writeValues(leader, "c")
		require.Less(t, sentBytes.Load(), int64(snapshotSize*5/4))
		require.NoError(t, c.getReplica(followers[0]).Barrier(t.Context()))
		require.True(t, slices.Equal(append(expected, "c"), c.getReplica(followers[0]).machine.getValues()))
	})
}

func TestLeaderThatCannotSendEntriesStepsDown(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		const maxSize = 1200
		leader, followers := c.waitForLeader()
		c.observeWrite.Store(new(func(from, _ uint64, size int) {
			if from == leader && size > maxSize {
				<-t.Context().Done()
			}
		}))
		go c.proposeValue(leader, fmt.Sprintf("%-*s", maxSize, "large")) //nolint:errcheck // The final read checks the outcome.
		c.waitForLeader(followers...)
		c.writeValues(followers[0], "a")
		c.requireValues(c.ids, "a")
	})
}

func TestIncompatibleLearnerIsNotPromoted(t *testing.T) {
	runCluster(t, clusterOptions{replicaCount: 1}, func(t *testing.T, c *testCluster) {
		var isUpgraded atomic.Bool
		leader := c.getReplica(1)
		leader.postEvent(func() {
			leader.options.IsCompatible = func(*vasterlinev1.Software) bool { return isUpgraded.Load() }
		})
		require.NoError(t, leader.AddMember(t.Context(), newTestMember(2)))
		c.startReplicas(2)
		isVoter := func() bool { return leader.getMembership().isVoter(2) }
		require.Never(t, isVoter, 10*time.Second, tickInterval)
		isUpgraded.Store(true)
		c.waitUntil("the learner is promoted", isVoter)
	})
}
