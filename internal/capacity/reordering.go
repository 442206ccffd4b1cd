package capacity

import (
	"math"
	"time"
)

// reorderingFilter keeps overtaken datagrams from passing for the loss of a full queue. It withholds up to as many
// missing datagrams as have recently arrived late, which is none on a path that keeps the order.
type reorderingFilter struct {
	// lateCount decays from updatedAt.
	lateCount     float64
	updatedAt     time.Duration
	withheldCount int
}

// filterMissingCount takes and returns a link.Reception.MissingCount.
func (f *reorderingFilter) filterMissingCount(now time.Duration, missingCount int) int {
	const decayTime = 400 * time.Millisecond // Several times the jitter that a working path can have.
	if missingCount == 0 {
		return 0
	}
	f.lateCount = f.lateCount*math.Exp(-max(now-f.updatedAt, 0).Seconds()/decayTime.Seconds()) + float64(max(-missingCount, 0))
	totalCount := f.withheldCount + missingCount
	f.updatedAt, f.withheldCount = now, min(max(totalCount, 0), int(f.lateCount))
	return min(totalCount-f.withheldCount, max(missingCount, 0))
}
