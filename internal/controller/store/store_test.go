package store

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// Durations in these tests are virtual, so they bound protocol delays and not the machine's speed.
const maxRoundTrip = 400 * time.Millisecond

func TestEveryReplicaWritesAndSurvivesPowerLoss(t *testing.T) {
	for _, replicaCount := range []int{1, 3, 5} {
		runCluster(t, clusterOptions{replicaCount: replicaCount}, func(_ *testing.T, c *testCluster) {
			var expected []string
			for _, id := range c.ids {
				c.waitForLeader()
				expected = append(expected, fmt.Sprint(id))
				c.writeValues(id, fmt.Sprint(id))
				c.cutPower(c.ids...)
				c.startReplicas(c.ids...)
			}
			c.requireValues(c.ids, expected...)
		})
	}
}

func TestSoleReplicaServesNoStaleReadAfterPowerLoss(t *testing.T) {
	runCluster(t, clusterOptions{replicaCount: 1}, func(t *testing.T, c *testCluster) {
		c.waitForLeader()
		c.writeValues(1, "a")
		c.cutPower(1)
		c.startReplicas(1)
		c.waitUntil("a read succeeds", func() bool { return c.getReplica(1).Barrier(t.Context()) == nil })
		require.Equal(t, []string{"a"}, c.getReplica(1).machine.getValues())
	})
}

func TestIntactMajorityRestartsWithoutTheOthers(t *testing.T) {
	runCluster(t, clusterOptions{replicaCount: 5}, func(_ *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		c.writeValues(leader, "a")
		c.cutPower(c.ids...)
		c.startReplicas(followers[:3]...)
		c.requireValues(followers[:3], "a")
	})
}

func TestWriteSurvivesLeaderFailureWithinThreeSeconds(t *testing.T) {
	for _, options := range []clusterOptions{
		{roundTrip: 2 * time.Millisecond}, {roundTrip: maxRoundTrip}, {replicaCount: 5, roundTrip: maxRoundTrip},
	} {
		runCluster(t, options, func(t *testing.T, c *testCluster) {
			leader, followers := c.waitForLeader()
			c.writeValues(leader, "a")
			c.cutBothWays(leader, followers...) // The failure is silent, so the write first goes to the old leader.
			start := time.Now()
			c.writeValues(followers[len(followers)-1], "b")
			t.Logf("%d replicas, round trip %v: applied after %v", len(c.ids), options.roundTrip, time.Since(start))
			require.LessOrEqual(t, time.Since(start), 3*time.Second)
			c.requireValues(followers, "a", "b")
		})
	}
}

func TestElectionSurvivesNetworkOutage(t *testing.T) {
	for offset := time.Duration(0); offset < 2*time.Second; offset += 200 * time.Millisecond {
		runCluster(t, clusterOptions{roundTrip: maxRoundTrip}, func(t *testing.T, c *testCluster) {
			const outage = 500 * time.Millisecond
			leader, followers := c.waitForLeader()
			c.killReplicas(leader)
			start := time.Now()
			time.Sleep(offset)
			c.cutBothWays(followers[0], followers[1])
			time.Sleep(outage)
			c.healPartitions()
			c.writeValues(followers[1], "a")
			require.LessOrEqual(t, time.Since(start), 3*time.Second+outage, "outage at %v", offset)
		})
	}
}

func TestWriteIsRefusedWithoutMajority(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		c.killReplicas(followers...)
		start := time.Now()
		require.ErrorIs(t, c.proposeValue(leader, "unknown"), ErrUnknownOutcome)
		require.ErrorContains(t, c.proposeValue(leader, "refused"), "refused: no majority")
		require.LessOrEqual(t, time.Since(start), contactTimeout+3*tickInterval)
		c.requireRefusals(leader)
		c.startReplicas(followers[0])
		c.requireValues([]uint64{leader, followers[0]}, "unknown")
	})
}

func TestDeposedLeaderServesNoStaleRead(t *testing.T) {
	faults := map[string]func(c *testCluster, leader uint64, followers []uint64){
		"paused":      func(c *testCluster, leader uint64, _ []uint64) { c.getReplica(leader).pauseFor(5 * time.Second) },
		"partitioned": func(c *testCluster, leader uint64, followers []uint64) { c.cutBothWays(leader, followers...) },
		"cannot send": func(c *testCluster, leader uint64, followers []uint64) { c.cutOneWay(leader, followers...) },
		"cannot receive": func(c *testCluster, leader uint64, followers []uint64) {
			c.cutOneWay(followers[0], leader)
			c.cutOneWay(followers[1], leader)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				leader, followers := c.waitForLeader()
				start := time.Now()
				injectFault(c, leader, followers)
				c.writeValues(followers[1], "a")
				require.LessOrEqual(t, time.Since(start), 3*time.Second)
				if err := c.getReplica(leader).Barrier(t.Context()); err != nil {
					require.ErrorIs(t, err, ErrRefused)
				} else {
					require.Equal(t, []string{"a"}, c.getReplica(leader).machine.getValues())
				}
				c.waitUntil("the leadership context ends", func() bool { return !c.getReplica(leader).isLeading.Load() })
				c.healPartitions()
				c.requireValues(c.ids, "a")
			})
		})
	}
}

func TestPartialPartitionKeepsTheLeader(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		term := c.getReplica(leader).Status().Term
		c.cutBothWays(leader, followers[0])
		time.Sleep(contactTimeout)
		c.requireRefusals(followers[0])
		c.writeValues(followers[1], "a")
		c.healPartitions()
		c.requireValues(c.ids, "a")
		require.Equal(t, term, c.getReplica(leader).Status().Term)
	})
}

func TestOnlyConnectedReplicaBecomesLeader(t *testing.T) {
	runCluster(t, clusterOptions{replicaCount: 5}, func(_ *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		hub, others := followers[3], append([]uint64{leader}, followers[:3]...)
		for _, id := range others {
			c.cutBothWays(id, others...)
		}
		c.waitForState(hub, StateLeader)
		c.writeValues(hub, "a")
		c.requireValues(c.ids, "a")
	})
}

func TestLeaderWithStalledDiskStepsDown(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		c.getReplica(leader).syncDelay.Store(int64(10 * time.Second))
		require.ErrorIs(t, c.proposeValue(leader, "a"), ErrUnknownOutcome)
		require.Equal(t, StateDiskStall, c.getReplica(leader).Status().State)
		c.getReplica(leader).syncDelay.Store(0)
		c.writeValues(followers[0], "b")
		c.requireValues(followers, "a", "b")
		c.requireValues(c.ids, "a", "b")
	})
}

func TestLeaderWithFullDiskStops(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		c.getReplica(leader).syncErr.Store(new(error(syscall.ENOSPC)))
		require.ErrorIs(t, c.proposeValue(leader, "a"), ErrUnknownOutcome)
		<-c.getReplica(leader).exited
		require.ErrorIs(t, c.getReplica(leader).runErr, syscall.ENOSPC)
		c.writeValues(followers[0], "b")
		c.startReplicas(leader)
		c.requireValues(c.ids, "b")
	})
}

func TestSlowDisksElectALeader(t *testing.T) {
	runCluster(t, clusterOptions{roundTrip: maxRoundTrip}, func(_ *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		for _, id := range followers {
			c.getReplica(id).syncDelay.Store(int64(500 * time.Millisecond))
		}
		c.killReplicas(leader)
		c.waitForLeader(followers...)
		c.writeValues(followers[0], "a")
	})
}

func TestShutdownTransfersLeadership(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		start := time.Now()
		c.getReplica(leader).shutdown()
		c.writeValues(followers[0], "a")
		<-c.getReplica(leader).exited
		require.NoError(t, c.getReplica(leader).runErr)
		require.Less(t, time.Since(start), leaderTimeout)
		require.ErrorIs(t, c.proposeValue(leader, "b"), ErrRefused)
		c.requireValues(followers, "a")
	})
}

func TestLargestCommandKeepsTheLeader(t *testing.T) {
	const timePerByte = 80 * time.Nanosecond // 100 Mbit/s
	options := clusterOptions{roundTrip: maxRoundTrip, timePerByte: timePerByte, compactionSize: 2 * MaxCommandSize}
	runCluster(t, options, func(t *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		term := c.getReplica(leader).Status().Term
		var sentBytes atomic.Int64
		c.observeWrite.Store(new(func(_, _ uint64, size int) { sentBytes.Add(int64(size)) }))
		command := "a" + strings.Repeat(" ", MaxCommandSize)
		require.ErrorIs(t, c.proposeValue(leader, command), ErrInvalid)
		c.killReplicas(followers[1])
		c.writeValues(followers[0], command[:MaxCommandSize])
		c.startReplicas(followers[1])
		c.requireValues(c.ids, "a")
		require.Equal(t, term, c.getReplica(leader).Status().Term)
		time.Sleep(time.Minute)
		require.EqualValues(t, 3, sentBytes.Load()/MaxCommandSize, "one copy to the leader and one to each follower")
	})
}

func TestCompactionBoundsTheLog(t *testing.T) {
	const compactionSize = 32 << 10
	runCluster(t, clusterOptions{compactionSize: compactionSize}, func(t *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		c.killReplicas(followers[0])
		var expected []string
		for i := range 100 {
			expected = append(expected, fmt.Sprint(i))
			c.writeValues(leader, fmt.Sprintf("%-4096d", i))
			require.Less(t, len(readFile(t, c.getLogPath(leader))), 2*compactionSize)
		}
		c.startReplicas(followers[0])
		c.requireValues(c.ids, expected...)
	})
}

func TestUnansweredPreVotesDoNotGrowTheLog(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		c.cutBothWays(leader, followers[0])
		time.Sleep(time.Second)
		size := len(readFile(t, c.getLogPath(followers[0])))
		time.Sleep(time.Minute)
		require.Len(t, readFile(t, c.getLogPath(followers[0])), size)
	})
}

func TestCanceledRequestIsRefused(t *testing.T) {
	runCluster(t, clusterOptions{replicaCount: 1}, func(t *testing.T, c *testCluster) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := c.getReplica(1).Propose(ctx, []byte("a"))
		require.ErrorIs(t, err, ErrRefused)
		require.ErrorIs(t, err, context.Canceled)
	})
}

func TestMetricsReportStatus(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		registry := prometheus.NewPedanticRegistry()
		require.NoError(t, registry.Register(c.getReplica(leader).Store))
		c.killReplicas(followers[0])
		time.Sleep(2 * contactTimeout)
		families, err := registry.Gather()
		require.NoError(t, err)
		gauges := map[string]float64{}
		for _, family := range families {
			gauges[family.GetName()] = family.Metric[0].GetGauge().GetValue()
		}
		require.EqualValues(t, 3, gauges["vasterline_store_voters"])
		require.EqualValues(t, 2, gauges["vasterline_store_intact_voters"])
	})
}

// BenchmarkWrites sends 256-byte commands to all replicas, with real syncs and no network delay.
func BenchmarkWrites(b *testing.B) {
	for _, size := range [][2]int{{3, 1}, {1, 64}, {3, 64}, {5, 64}} {
		replicaCount, clientCount := size[0], size[1]
		b.Run(fmt.Sprintf("replicas=%d/clients=%d", replicaCount, clientCount), func(b *testing.B) {
			c := startCluster(b, clusterOptions{replicaCount: replicaCount, roundTrip: time.Nanosecond, usesRealSync: true})
			c.waitForLeader()
			b.ResetTimer()
			var clients sync.WaitGroup
			for client := range clientCount {
				clients.Go(func() {
					for i := client; i < b.N; i += clientCount {
						assert.NoError(b, c.proposeValue(c.ids[client%replicaCount], fmt.Sprintf("%-256d", i)))
					}
				})
			}
			clients.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "writes/s")
			require.NoError(b, c.getReplica(1).Barrier(b.Context()))
			require.EqualValues(b, b.N, c.getReplica(1).machine.Revision())
		})
	}
}

func TestCandidateRequestsVotesOnlyAfterItsTermIsDurable(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.getReplica(1).syncDelay.Store(int64(time.Minute))
		c.waitUntil("replica 1 is a candidate", func() bool { return c.getReplica(1).Status().Term == 2 })
		time.Sleep(electionStagger / 2)
		require.EqualValues(t, 1, c.getReplica(3).Status().Term)
	})
}

// The original proposal and its retry both reach the leader, which has been elected again in between.
func TestRetriedProposalIsAppliedOnce(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leaderID, followers := c.waitForLeader()
		leader := c.getReplica(leaderID)
		c.cutOneWay(followers[1], leaderID)
		leader.postEvent(func() {
			leader.advanceTerm(leader.Status().Term + 1)
			leader.stepNode(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
		})
		time.AfterFunc(idleTimeout-tickInterval, c.healPartitions)
		c.writeValues(followers[1], "a")
		require.Equal(t, StateLeader, leader.Status().State)
		c.requireValues(c.ids, "a")
	})
}
