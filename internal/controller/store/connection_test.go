package store

import (
	"bufio"
	"context"
	"errors"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCopyOfAReplicaIsReportedAndARestartIsNot(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		copied := followers[0]
		isCopied := func() bool { return c.getReplica(leader).Status().Members[copied-1].IsCopied }
		c.killReplicas(copied)
		c.startReplicas(copied)
		require.Never(t, isCopied, 2*lateFrameTimeout, redialInterval)

		conn, err := c.dialReplica(t.Context(), copied, leader)
		require.NoError(t, err)
		defer conn.Close()
		writer, secondHello := frameWriter{writer: bufio.NewWriter(conn)}, &hello{BootID: 1}
		c.killReplicas(followers[1])
		var values []string
		for end := time.Now().Add(lateFrameTimeout + contactTimeout); time.Now().Before(end); time.Sleep(redialInterval) {
			require.NoError(t, errors.Join(writer.writeFrame(secondHello, frame{}), writer.writer.Flush()))
			values = append(values, strconv.Itoa(len(values)))
			c.writeValues(leader, values[len(values)-1])
		}
		assert.True(t, isCopied())
		c.requireValues([]uint64{leader, copied}, values...)

		time.Sleep(2 * contactTimeout)
		assert.False(t, isCopied(), "after the copy has stopped")
	})
}

func TestCopyDoesNotCountAsAFailedReplica(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		copied := followers[0]
		conn, err := c.dialReplica(t.Context(), copied, leader)
		require.NoError(t, err)
		defer conn.Close()
		writer, copyHello := frameWriter{writer: bufio.NewWriter(conn)}, &hello{BootID: 1}
		sendFrames := func() {
			for end := time.Now().Add(2 * contactTimeout); time.Now().Before(end); time.Sleep(redialInterval) {
				require.NoError(t, errors.Join(writer.writeFrame(copyHello, frame{}), writer.writer.Flush()))
			}
		}
		isReachable := func() bool { return c.getReplica(leader).Status().Members[copied-1].IsReachable }
		sendFrames()
		assert.True(t, isReachable())
		c.killReplicas(copied)
		sendFrames()
		assert.False(t, isReachable(), "the original has failed")
		c.startReplicas(copied)
		sendFrames()
		assert.True(t, isReachable(), "the original has restarted")
		c.killReplicas(followers[1])
		c.writeValues(leader, "a")
	})
}

func TestUnansweredReplicaIsLoggedOnceWithTheCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		s := &Store{options: Options{
			Logger: slog.New(slog.NewTextHandler(&log, nil)),
			Dial:   func(context.Context, Member) (net.Conn, error) { return nil, errors.New("no answer") },
		}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		s.startSender(ctx, Member{Name: "c2"}, slog.LevelWarn)
		s.workers.Wait()
		assert.Regexp(t, `^.* replica=c2 error="no answer"\n$`, log.String())
	})
}
