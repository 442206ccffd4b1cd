package capacity

import (
	"math"
	"time"
)

// suspicionDuration is enough tests for a link that is really cut to get an estimate.
const suspicionDuration = 12 * testPeriod

// suspicionSlack is the fraction of the delivered rate that bulk leaves for the errors of bounds and shares.
const suspicionSlack = 0.03

// suspectedCut follows an overflow on every link that may have caused it, because an overflow can be
// attributed to the wrong link, and its rate can be far off. Such a link is held to what it has delivered since.
type suspectedCut struct {
	firstOverflowAt, lastOverflowAt, expiresAt time.Duration
	// deliveredBps is the highest rate since firstOverflowAt.
	deliveredBps float64
}

func (s *suspectedCut) isActive(now time.Duration) bool {
	return now < s.expiresAt
}

// needsTest is false while the first overflow may last.
func (s *suspectedCut) needsTest(now time.Duration) bool {
	return s.isActive(now) && now-s.firstOverflowAt > minConfirmationAge
}

// recordOverflow takes a rate that has certainly crossed the link.
func (s *suspectedCut) recordOverflow(delivered measurement) {
	if !s.isActive(delivered.measuredAt) {
		*s = suspectedCut{firstOverflowAt: delivered.measuredAt}
	}
	s.lastOverflowAt, s.deliveredBps = max(s.lastOverflowAt, delivered.measuredAt), max(s.deliveredBps, delivered.rateBps)
	s.expiresAt = max(s.expiresAt, delivered.measuredAt+suspicionDuration)
}

// discardIfNew is for a surge, of which a member learns up to exchangeDuration after its overflow.
func (s *suspectedCut) discardIfNew(now time.Duration) {
	if now-s.firstOverflowAt < exchangeDuration {
		*s = suspectedCut{}
	}
}

// recordBound ends the suspicion once the link has delivered nearly declaredBps.
func (s *suspectedCut) recordBound(bound measurement, declaredBps float64) {
	if bound.measuredAt <= s.firstOverflowAt {
		return
	}
	if s.deliveredBps = max(s.deliveredBps, bound.rateBps); s.deliveredBps > declaredBps*healthyFactor {
		*s = suspectedCut{}
	}
}

// recordLoad counts the mean load of a second without an overflow as delivered. A lossy link has no bounds.
func (s *suspectedCut) recordLoad(now time.Duration, meanBps float64) {
	if now-s.lastOverflowAt > time.Second+2*updateInterval {
		s.deliveredBps = max(s.deliveredBps, meanBps)
	}
}

// extendIfBinding keeps the suspicion while it limits a link whose tests fail to raise deliveredBps.
func (s *suspectedCut) extendIfBinding(now time.Duration, loadBps float64) {
	if loadBps > s.getMaxCapacity(now)*minDoubtUtilization {
		s.expiresAt = max(s.expiresAt, now+suspicionDuration/2)
	}
}

// getMaxCapacity is infinite for the first doubtTimeout, in which the tests of a healthy link exceed its load.
func (s *suspectedCut) getMaxCapacity(now time.Duration) float64 {
	if !s.isActive(now) || now-s.firstOverflowAt < doubtTimeout {
		return math.Inf(1)
	}
	return max(s.deliveredBps, minCapacityBps)
}
