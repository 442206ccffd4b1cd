package linkstate

import (
	"math"
	"time"
)

const (
	// A pair's least round trip is that of the last one to two windows, of about a minute each.
	windowFitCount    = 128
	hostDelayHalfLife = time.Second
)

// hostDelay is the delay that most paths of one PoP have in common, such as a queue in its hypervisor. It is
// measured on round trips, so no error of a clock affects it (journal/late-hosts.md).
type hostDelay struct {
	peakMicros float64
	measuredAt time.Time
}

// update takes the median of the PoP's observations.
func (l *hostDelay) update(observations []observation, now time.Time) {
	excesses := make([]uint32, len(observations))
	for index, o := range observations {
		excesses[index] = o.excessMicros
	}
	decay := math.Exp2(-now.Sub(l.measuredAt).Seconds() / hostDelayHalfLife.Seconds())
	l.peakMicros = max(float64(computeWrappingMedian(excesses)), l.peakMicros*decay)
	l.measuredAt = now
}

// roundTripFilter tracks the least round trip between two PoPs.
type roundTripFilter struct {
	leastMicros, windowMinimum int32
	sampleCount                int
}

// addSample returns how far micros is above the least round trip.
func (f *roundTripFilter) addSample(micros int32) (excessMicros uint32) {
	if f.sampleCount == 0 {
		f.windowMinimum = micros
	}
	if f.sampleCount%windowFitCount == 0 {
		f.leastMicros, f.windowMinimum = f.windowMinimum, micros
	}
	f.sampleCount++
	f.leastMicros, f.windowMinimum = min(f.leastMicros, micros), min(f.windowMinimum, micros)
	return uint32(micros - f.leastMicros)
}
