package client

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vasterline.dev/vasterline/internal/pki"
)

func TestRejectedRetryDoesNotHideUnknownOutcome(t *testing.T) {
	for first, expected := range map[connect.Code]Outcome{connect.CodeDeadlineExceeded: Unknown, connect.CodeUnavailable: Invalid} {
		for _, second := range []connect.Code{connect.CodeUnauthenticated, connect.CodeFailedPrecondition} {
			_, options := startServer(t, pki.RoleController, &scriptedService{codes: []connect.Code{first, second}})
			err := applyOnce(t, options)
			require.ErrorContains(t, err, second.String())
			assert.Equal(t, expected, Classify(err), err)
		}
	}
}

func TestBackupWithoutADeadlineEnds(t *testing.T) {
	_, options := startServer(t, pki.RoleController, &scriptedService{})
	synctest.Test(t, func(t *testing.T) {
		client, err := New(options)
		require.NoError(t, err)
		start := time.Now()
		client.pool.transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			if time.Since(start) > 2*defaultCallTimeout {
				panic("Backup is still retrying")
			}
			return nil, errors.New("refused")
		}
		_, err = client.Backup(t.Context())
		require.ErrorContains(t, err, "refused")
		require.Equal(t, defaultCallTimeout, time.Since(start))
	})
}
