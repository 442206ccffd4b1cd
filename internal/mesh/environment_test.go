package mesh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

type steppedEnvironment struct {
	systemEnvironment
	wallClockStep time.Duration
}

func (e *steppedEnvironment) Since(start time.Time) time.Duration {
	if hasMonotonicReading := start.String() != start.Round(0).String(); hasMonotonicReading {
		return time.Since(start)
	}
	return time.Since(start) + e.wallClockStep
}

func TestStepOfTheWallClockIsNoSuspension(t *testing.T) {
	environment := &steppedEnvironment{}
	node := &Node{options: Options{Environment: environment}, startTime: time.Now()}
	suspendedTime := node.GetSuspendedTime()
	environment.wallClockStep = time.Hour
	assert.Less(t, node.GetSuspendedTime()-suspendedTime, time.Minute)
}
