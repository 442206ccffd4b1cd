package pipeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGoroutinesFollowTheLoad(t *testing.T) {
	var p Pipeline
	now := time.Hour
	for _, step := range []struct {
		workTime      time.Duration
		expectedIndex int
	}{{loadPerGoroutine / 2, 0}, {loadPerGoroutine * 3 / 2, 1}, {10 * loadPerGoroutine, MaxGoroutines - 1}, {0, 0}} {
		for range 20 {
			now += loadInterval
			p.workTime = step.workTime
			p.updateLoad(now)
		}
		require.EqualValues(t, step.expectedIndex, p.maxIndex.Load())
	}
}
