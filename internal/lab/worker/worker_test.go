package worker

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallToAWorkerThatDoesNotReadEndsWithItsContext(t *testing.T) {
	client, workerSocket, err := NewClient(KindTraffic)
	require.NoError(t, err)
	defer client.Close()
	defer workerSocket.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	err = client.Invoke(ctx, "Configure", make([]byte, 16<<20)) // exceeds the socket buffer
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorContains(t, err, "no reply to traffic.Configure")
}
