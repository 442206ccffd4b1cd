package shaper

import (
	"time"

	"vasterline.dev/vasterline/internal/link"
)

const (
	// overloadWindow spans several delayed acknowledgements, which loss also spreads over several paths.
	overloadWindow = 500 * time.Millisecond
	// An overload is a window with a long queue throughout, and minOverloadLossCount lost datagrams.
	minOverloadLossCount = 10
	// The limit is overloadShare of the delivered rate. Its growth doubles with each window without a queue.
	overloadShare, minOverloadGrowth, maxOverloadGrowth = 0.85, 0.02, 0.5
	// A queue that outlasts maxReductionCount reductions has another cause, which is assumed for overloadMemory.
	maxReductionCount = 3
	// The limit ends once the Queue has dropped nothing for overloadMemory.
	overloadMemory = 10 * time.Second
)

// OverloadLimiter limits a sender whose traffic has no congestion control and overflows the ISP's queue, which may then
// drop every packet of some flows. It is not safe for concurrent use. The zero value sets no limit.
type OverloadLimiter struct {
	// RateBps is the limit, or 0. A new queue returns it to safeBps.
	RateBps, safeBps, growth float64
	reductionCount           int

	windowStart link.Delivery
	// queueStartedAt is 0 while the line has no long queue.
	windowStartedAt, queueStartedAt time.Duration
	expiresAt, suspendedUntil       time.Duration
}

// AddDelivery takes the link's state after each acknowledgement.
func (l *OverloadLimiter) AddDelivery(now time.Duration, delivery link.Delivery, load Load) {
	if !load.IsElastic {
		l.expiresAt = max(l.expiresAt, load.DroppedAt+overloadMemory)
	}
	if now >= l.expiresAt || l.RateBps > maxRateBps {
		l.RateBps = 0
	}
	switch {
	case !delivery.HasLongQueue():
		l.queueStartedAt, l.reductionCount = 0, 0
	case l.queueStartedAt == 0:
		l.queueStartedAt, l.windowStart, l.windowStartedAt = now, delivery, now
		l.RateBps, l.growth = min(l.RateBps, l.safeBps), minOverloadGrowth
	}
	start, elapsed := l.windowStart, now-l.windowStartedAt
	if elapsed < overloadWindow {
		return
	}
	if l.windowStart, l.windowStartedAt = delivery, now; elapsed > 2*overloadWindow {
		return
	}
	deliveredBps := 8 * float64(delivery.ByteCount-start.ByteCount) / elapsed.Seconds()
	isOverflowing := delivery.LostCount >= start.LostCount+minOverloadLossCount && deliveredBps >= minRateBps && deliveredBps <= maxRateBps
	switch {
	case l.queueStartedAt == 0:
		if load.IsLimited {
			l.safeBps, l.RateBps, l.growth = overloadShare*l.RateBps, l.RateBps*(1+l.growth), min(2*l.growth, maxOverloadGrowth)
		}
	case l.RateBps == 0 && (!isOverflowing || load.IsElastic || now < l.suspendedUntil):
	case l.reductionCount == maxReductionCount:
		l.RateBps, l.reductionCount, l.suspendedUntil = 0, 0, now+overloadMemory
	default:
		l.RateBps, l.expiresAt = max(overloadShare*deliveredBps, minRateBps), now+overloadMemory
		l.safeBps = l.RateBps
		l.reductionCount++
	}
}
