package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const lanDelay = "{action: set_member, pop: iad, member: 0, lan: true, add_delay_ms: 5}"

// A member learns of its sibling's packets during some bursts, and only after others, as on a busy host.
func TestMembersShareAContractedRateInBursts(t *testing.T) {
	for direction, ends := range map[string][2]int{"upload": {iad, lhr}, "download": {lhr, iad}} {
		t.Run(direction, func(t *testing.T) {
			t.Parallel()
			runBackbone(t, twoMembersAtIAD, func(b *backbone) {
				const burstCount, burstLength, burstInterval, packetSize = 60, 120, 100 * time.Millisecond, 500
				b.setContractedRates(2, 2)
				bursts := b.startBursts(trafficKind{trading.dscp, 20 * time.Microsecond, packetSize}, ends[0], ends[1], burstLength, burstInterval)
				time.Sleep(2 * time.Second)
				startTime := time.Now()
				for range burstCount / 4 {
					time.Sleep(3 * burstInterval)
					undo := b.network.applyFault(lanDelay)
					time.Sleep(burstInterval)
					undo()
				}
				endTime := time.Now()
				time.Sleep(maxFlightTime)
				deliveredCount := burstCount*burstLength - len(bursts.computeOutcome(startTime, endTime).lostAt)
				rateMbps := float64(8*packetSize*deliveredCount) / endTime.Sub(startTime).Seconds() / 1e6
				b.t.Logf("delivered %.2f Mbit/s", rateMbps)
				assert.InDelta(b.t, 2, rateMbps, 0.06)
			})
		})
	}
}

// Each burst takes 140 ms of the rate.
func TestBurstsWithinAContractedRateKeepTheirSecondCopies(t *testing.T) {
	t.Parallel()
	for index := range 2 {
		runBackbone(t, twoMembersAtIAD, func(b *backbone) {
			b.setContractedRates(2, 2)
			kind := trafficKind{trading.dscp, 20 * time.Microsecond, 500}
			b.startBursts(kind, iad, lhr, 70, 200*time.Millisecond)
			b.startBursts(kind, lhr, iad, 70, 200*time.Millisecond)
			time.Sleep(2 * time.Second)
			b.assertNoLoss(observeFlows(b.flows, 2*time.Second, b.members[iad][index].stop))
		})
	}
}
