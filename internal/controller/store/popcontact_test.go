package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeadershipMovesToAReplicaThatMorePoPsReach(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		requireLeaderAfter := func(duration time.Duration, expected uint64) {
			time.Sleep(duration)
			actual, _ := c.waitForLeader()
			require.Equal(t, expected, actual)
		}
		setContact := func(id uint64, contact PoPContact) { c.getReplica(id).reportedContact.Store(uint32(contact)) }
		setContact(followers[0], SomePoPs)
		requireLeaderAfter(popContactTimeout-retryInterval, leader)
		setContact(leader, SomePoPs)
		requireLeaderAfter(time.Minute, leader)

		setContact(leader, NoPoPs)
		setContact(followers[1], MostPoPs)
		requireLeaderAfter(popContactTimeout+2*retryInterval, followers[1])
		setContact(leader, MostPoPs)
		requireLeaderAfter(time.Minute, followers[1])
	})
}
