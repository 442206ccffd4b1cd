package capacity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestCandidateOfAnOverflowIsHeldToWhatItDelivers(t *testing.T) {
	const overflowAt = time.Hour
	port := resource{estimate: estimate{declaredBps: 100e6}}
	getLimitAfter := func(age time.Duration) float64 {
		port.conclusiveAt = overflowAt + age
		return port.getLimit(overflowAt + age)
	}
	port.suspectedCut.recordOverflow(measurement{5e6, overflowAt})
	assert.Greater(t, getLimitAfter(doubtTimeout/2), 80e6, "before the tests")

	port.recordBound(measurement{100e6, overflowAt - time.Millisecond})
	port.recordBound(measurement{10e6, overflowAt + testPeriod})
	assert.InDelta(t, 8.25e6, getLimitAfter(doubtTimeout), 0.25e6, "a bound from before the overflow must not count")
	assert.Greater(t, getLimitAfter(suspicionDuration), 80e6, "after the suspicion")

	port.suspectedCut.extendIfBinding(overflowAt+suspicionDuration-time.Second, 8e6)
	assert.Less(t, getLimitAfter(suspicionDuration), 8.5e6, "while the limit binds")
	port.recordBound(measurement{98e6, overflowAt + suspicionDuration})
	assert.Greater(t, getLimitAfter(suspicionDuration), 80e6, "after a test at the declared capacity")
}
