package client

import (
	"testing"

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
