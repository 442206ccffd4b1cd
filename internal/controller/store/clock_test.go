package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneWrongClockIsOutvoted(t *testing.T) {
	for _, offset := range []time.Duration{49 * time.Hour, -time.Hour} {
		runCluster(t, clusterOptions{roundTrip: maxRoundTrip}, func(t *testing.T, c *testCluster) {
			requireClock := func(id uint64, earliestOffset, latestOffset time.Duration) {
				earliest, latest := c.getReplica(id).ReadClock()
				require.WithinDuration(t, time.Now().Add(earliestOffset), earliest, maxRoundTrip)
				require.WithinDuration(t, time.Now().Add(latestOffset), latest, maxRoundTrip)
			}
			c.waitForLeader()
			c.getReplica(1).clockOffset.Store(int64(offset))
			requireClock(1, 0, 0)
			c.killReplicas(3) // Its last sample still counts.
			time.Sleep(time.Minute)
			requireClock(1, 0, 0)
			requireClock(2, 0, 0)

			restartReplicas := func(ids ...uint64) {
				c.killReplicas(ids...)
				c.startReplicas(ids...)
				c.getReplica(1).clockOffset.Store(int64(offset))
				time.Sleep(time.Second)
				c.waitForLeader(1, 2)
			}
			for _, id := range []uint64{2, 1} { // The other replica passes the sample on.
				restartReplicas(id)
				requireClock(1, 0, 0)
				requireClock(2, 0, 0)
			}

			restartReplicas(1, 2)
			requireClock(2, min(offset, 0), max(offset, 0))
			c.getReplica(1).clockOffset.Store(0)
			time.Sleep(time.Second)
			requireClock(2, 0, 0)
		})
	}
}
