package admission

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newTestPool() *Pool {
	return &Pool{AccountLimit: Resources{2, 1 << 20, 1 << 20}, TotalLimit: Resources{2, 2 << 20, 8 << 20}}
}

// startRequest holds slotCount slots for one second, and reports how long it waited for them.
func startRequest(ctx context.Context, t *testing.T, pool *Pool, accountName string, slotCount int) <-chan time.Duration {
	ticket, err := pool.OpenTicket(accountName)
	require.NoError(t, err)
	waitTime, start := make(chan time.Duration, 1), time.Now()
	go func() {
		defer ticket.Close()
		if ticket.AcquireSlots(ctx, slotCount) == nil {
			waitTime <- time.Since(start)
			time.Sleep(time.Second)
		}
	}()
	synctest.Wait()
	return waitTime
}

func runWithPool(t *testing.T, test func(*testing.T, *Pool)) {
	synctest.Test(t, func(t *testing.T) {
		pool := newTestPool()
		test(t, pool)
		time.Sleep(time.Minute)
		assert.Zero(t, pool.GetUsage())
		assert.Empty(t, pool.accounts)
		assert.Empty(t, pool.queue)
	})
}

func TestBacklogDelaysOnlyItsAccount(t *testing.T) {
	runWithPool(t, func(t *testing.T, pool *Pool) {
		for range 16 {
			startRequest(t.Context(), t, pool, "busy", 1)
		}
		assert.Equal(t, 2*time.Second, <-startRequest(t.Context(), t, pool, "other", 2))
	})
}

func TestCanceledRequestUnblocksTheQueue(t *testing.T) {
	runWithPool(t, func(t *testing.T, pool *Pool) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		startRequest(t.Context(), t, pool, "a", 1)
		startRequest(ctx, t, pool, "b", 2)
		assert.Equal(t, time.Millisecond, <-startRequest(t.Context(), t, pool, "c", 1))
	})
}

func TestOpenRequestsAreLimited(t *testing.T) {
	runWithPool(t, func(t *testing.T, pool *Pool) {
		for _, accountName := range []string{"a", "b"} {
			for range pool.AccountLimit.RequestBytes / requestOverheadBytes {
				startRequest(t.Context(), t, pool, accountName, 1)
			}
			_, err := pool.OpenTicket(accountName)
			require.ErrorIs(t, err, ErrOverloaded)
		}
		_, err := pool.OpenTicket("c")
		require.ErrorIs(t, err, ErrOverloaded)
	})
}

// pipeListener accepts one connection.
type pipeListener struct {
	net.Listener
	connection net.Conn
}

func (*pipeListener) Close() error { return nil }

func (l *pipeListener) Accept() (connection net.Conn, _ error) {
	if connection, l.connection = l.connection, nil; connection == nil {
		return nil, net.ErrClosed
	}
	return connection, nil
}

// sendHeader opens a request whose response has 2 MiB.
func sendHeader(t *testing.T, pool *Pool, contentLength int) net.Conn {
	ticket, err := pool.OpenTicket("slow")
	require.NoError(t, err)
	clientEnd, serverEnd := net.Pipe()
	t.Cleanup(func() { clientEnd.Close() })
	require.ErrorIs(t, http.Serve(&pipeListener{connection: serverEnd}, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		defer ticket.Close()
		if _, err := ticket.ReadBody(writer, request, 1<<20); err == nil && ticket.AcquireSlots(request.Context(), 2) == nil {
			_, _ = ticket.WrapWriter(writer, func(data []byte) int { return len(data) }).Write(make([]byte, 2<<20))
		}
	})), net.ErrClosed)
	fmt.Fprintf(clientEnd, "POST / HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n", contentLength)
	synctest.Wait()
	return clientEnd
}

func TestStalledReaderDelaysOnlyItsAccountUntilTheTimeout(t *testing.T) {
	runWithPool(t, func(t *testing.T, pool *Pool) {
		sendHeader(t, pool, 0)
		sameAccountWait := startRequest(t.Context(), t, pool, "slow", 1)
		assert.Zero(t, <-startRequest(t.Context(), t, pool, "other", 2))
		assert.Equal(t, progressTimeout, <-sameAccountWait)
	})
}

func TestStalledSenderHoldsNoSlot(t *testing.T) {
	runWithPool(t, func(t *testing.T, pool *Pool) {
		sendHeader(t, pool, 100)
		assert.Zero(t, <-startRequest(t.Context(), t, pool, "slow", 2))
	})
}

func TestSlowClientThatProgressesIsServed(t *testing.T) {
	runWithPool(t, func(t *testing.T, pool *Pool) {
		connection, chunk := sendHeader(t, pool, 8*progressBytes), make([]byte, progressBytes)
		for range 8 {
			time.Sleep(progressTimeout / 3)
			_, err := connection.Write(chunk)
			require.NoError(t, err)
		}
		for range 2 << 20 / progressBytes {
			time.Sleep(progressTimeout / 3)
			_, err := io.ReadFull(connection, chunk)
			require.NoError(t, err)
		}
		connection.Close()
	})
}
