package admission

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestResponsesOfOneAccountCannotFillThePool(t *testing.T) {
	runWithPool(t, func(t *testing.T, pool *Pool) {
		ticket, err := pool.OpenTicket("slow")
		require.NoError(t, err)
		defer ticket.Close()
		ticket.changeUsage(Resources{ResponseBytes: pool.TotalLimit.ResponseBytes})
		assert.Empty(t, startRequest(t.Context(), t, pool, "slow", 1))
		assert.Len(t, startRequest(t.Context(), t, pool, "other", 1), 1)
	})
}
