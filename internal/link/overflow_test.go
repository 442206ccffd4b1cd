package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vasterline.dev/vasterline/internal/wire"
)

// A sender that is told of such a loss changes provider, and overtakes its own packets in the backlog.
func TestOverflowIsNotPathLossHoweverLateItsGapIsRead(t *testing.T) {
	const start, silence, backlogDelay = time.Hour, time.Second, 900 * time.Millisecond
	for expectedLostCount, hasOverflowed := range []bool{true, false} {
		var monitor Monitor
		receiver := New(&monitor, 0)
		receiver.SetProviders(1, 0)
		for missingCount, arrivedAt := range []time.Duration{start, start + silence} {
			header := wire.Header{SendTime: wire.NewTimestamp(arrivedAt)}
			readAt := arrivedAt + time.Duration(missingCount)*backlogDelay
			receiver.RecordReception(readAt, &Reception{Header: header, ArrivedAt: arrivedAt, DatagramCount: 1, MissingCount: missingCount, GapCount: missingCount})
			if hasOverflowed {
				monitor.RecordOverflow(start + Tick)
			}
		}
		assert.EqualValues(t, expectedLostCount, receiver.BuildAck(start+2*silence, 0).LostCount)
	}
}
