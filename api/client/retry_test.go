package client

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/ctxtime"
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

func TestAddressesOfADeadReplicaCostOneDelay(t *testing.T) {
	_, options := startServer(t, pki.RoleController, &scriptedService{})
	options.Endpoints = append([]string{"dead:1", "dead:2", "dead:3", "dead:4"}, options.Endpoints...)
	client, err := New(options)
	require.NoError(t, err)
	defer client.Close()
	dial := client.pool.dial
	client.pool.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if strings.HasPrefix(address, "dead:") {
			_ = ctxtime.Sleep(ctx, connectTimeout)
			return nil, context.DeadlineExceeded
		}
		return dial(ctx, network, address)
	}
	start := time.Now()
	_, err = client.Apply(t.Context())
	require.NoError(t, err)
	assert.Less(t, time.Since(start), connectTimeout)
}

func TestSlowRefusalsEndAsARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := (&endpointPool{addresses: []string{"replica"}}).wrapWithRetries(func(ctx context.Context, _ connect.AnyRequest) (connect.AnyResponse, error) {
			if err := ctxtime.Sleep(ctx, 2*time.Second); err != nil {
				return nil, connect.NewError(connect.CodeDeadlineExceeded, err)
			}
			return nil, connect.NewWireError(connect.CodeUnavailable, errors.New("too few voters"))
		})
		_, err := call(t.Context(), connect.NewRequest(&vasterlinev1.RemoveReplicaRequest{}))
		require.ErrorContains(t, err, "too few voters")
		assert.Equal(t, Refused, Classify(err))
	})
}
