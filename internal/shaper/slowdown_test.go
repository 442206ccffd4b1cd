package shaper

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vasterline.dev/vasterline/internal/link"
	"vasterline.dev/vasterline/internal/wire"
)

// measureShedShare sends offeredBps for 10 minutes over a line with twice that capacity. Every 3 s, the line delivers
// only slowShare of offeredBps for up to 200 ms. It returns the share of the traffic that overflows the sender's Queue.
func measureShedShare(offeredBps, slowShare float64) float64 {
	const step, ackInterval, period, duration = time.Millisecond, 20 * time.Millisecond, 3 * time.Second, 10 * time.Minute
	const packetSize = 125
	var estimator Estimator
	var queue Queue
	var delivery link.Delivery
	var sendTimes []time.Duration
	var slowFrom, slowUntil time.Duration
	var credit, shedCount float64
	random, packetsPerStep := rand.New(rand.NewPCG(1, 2)), offeredBps*step.Seconds()/8/packetSize
	for now := time.Hour; now < time.Hour+duration; now += step {
		if now%period == 0 {
			slowFrom = now + time.Second + time.Duration(random.IntN(100))*step
			slowUntil = slowFrom + time.Duration(random.IntN(200))*step
		}
		for range int(packetsPerStep) {
			if queue.PushEntry(now, packetSize) == nil {
				shedCount++
			}
		}
		for value, _ := queue.PopEntry(now); value != nil; value, _ = queue.PopEntry(now) {
			queue.ChargeBytes(now, packetSize)
			sendTimes = append(sendTimes, now)
		}
		share := 2.0
		if now >= slowFrom && now < slowUntil {
			share = slowShare
		}
		for credit = min(credit, 1) + share*packetsPerStep; credit >= 1 && len(sendTimes) > 0; credit-- {
			delivery = link.Delivery{ByteCount: delivery.ByteCount + packetSize, ReceiveTime: wire.NewTimestamp(now), QueueDelay: now - sendTimes[0], RoundTrip: ackInterval}
			sendTimes = sendTimes[1:]
		}
		if now%ackInterval == 0 && wire.NewTimestamp(now).Sub(delivery.ReceiveTime) < ackInterval {
			estimator.AddDelivery(now, delivery, Load{IsLimited: !queue.IsEmpty(), IsElastic: true})
			if queue.RemoveLimit(); estimator.RateBps != 0 {
				queue.SetRate(estimator.RateBps)
			}
		}
	}
	return shedCount / packetsPerStep / float64(duration/step)
}

func TestShortSlowdownLeavesNoLimitBelowEarlierRate(t *testing.T) {
	for _, offeredBps := range []float64{3e6, 20e6} {
		for _, slowShare := range []float64{0, 0.35, 0.7} {
			shedShare := measureShedShare(offeredBps, slowShare)
			t.Logf("%.0f Mbit/s, slowed to %.2f: %.2f%% shed", offeredBps/1e6, slowShare, 100*shedShare)
			assert.Less(t, shedShare, (1-slowShare)/30, "the limit must cost less than the slowdowns, which last 1/30 of the time")
		}
	}
}
