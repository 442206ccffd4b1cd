package virtual

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/ctxtime"
	"vasterline.dev/vasterline/internal/knownbug"
)

// startBursts sends burstLength packets of kind every burstInterval.
func (b *backbone) startBursts(kind trafficKind, source, destination, burstLength int, burstInterval time.Duration) *flow {
	started := b.scheduleFlow(kind, source, destination, 0, 0)
	b.startTask(func(ctx context.Context) error {
		for sequence, delay := 0, kind.interval; ctxtime.Sleep(ctx, delay) == nil; sequence++ {
			if delay = kind.interval; (sequence+1)%burstLength == 0 {
				delay += burstInterval - time.Duration(burstLength)*kind.interval
			}
			started.mutex.Lock()
			started.sendTimes, started.deliveryTimes = append(started.sendTimes, time.Now()), append(started.deliveryTimes, time.Time{})
			started.mutex.Unlock()
			b.sites[source].queue.Inject(started.buildPacket(sequence))
		}
		return nil
	})
	return started
}

// The second tenant's site at a PoP has the index of the PoP plus secondTenantOffset.
const secondTenantOffset = 3

func runTenantsOnSharedPorts(t *testing.T, test func(b *backbone)) {
	runBackbone(t, backboneOptions{popCount: 3, siteCount: 6, pathMbps: 50, portMbps: 10, initialFaults: singleProvider}, func(b *backbone) {
		objects := []*v1.Object{v1.NewObject(&v1.Tenant{Name: "second", Id: 2})}
		for index := range b.pops {
			site := b.sites[secondTenantOffset+index].object
			site.Tenant, site.Pops = "second", b.sites[index].object.GetPops()
			objects = append(objects, v1.NewObject(site))
		}
		b.putObjects(objects...)
		time.Sleep(stableTime)
		test(b)
	})
}

// Each flow of a pulse has 2.5 Mbit/s in large packets.
func TestPulsedFloodSparesTheCallOfAnotherTenant(t *testing.T) {
	for name, test := range map[string]struct {
		sources                            []int
		flowCount, packetSize, burstLength int
		period                             time.Duration
		bulkFlowCount                      int
	}{
		"100 of 300 ms":             {[]int{iad, sin}, 5, 1250, 25, 300 * time.Millisecond, 0},
		"100 of 1100 ms":            {[]int{iad, sin}, 5, 1250, 25, 1100 * time.Millisecond, 0},
		"60 of 170 ms":              {[]int{iad, sin}, 8, 1250, 15, 170 * time.Millisecond, 0},
		"600 of 1300 ms":            {[]int{iad, sin}, 5, 1250, 150, 1300 * time.Millisecond, 0},
		"within each route's limit": {[]int{iad, sin}, 3, 1250, 50, 600 * time.Millisecond, 0},
		"small packets":             {[]int{iad, sin}, 15, 300, 25, 300 * time.Millisecond, 0},
		"beside bulk":               {[]int{sin}, 5, 1250, 25, 500 * time.Millisecond, 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTenantsOnSharedPorts(t, func(b *backbone) {
				call := b.startFlow(trafficKind{voice.dscp, time.Second / 49, voice.packetSize}, iad, lhr)
				b.startFlows(backup, test.bulkFlowCount, iad, lhr)
				for _, source := range test.sources {
					for range test.flowCount {
						b.startBursts(trafficKind{voice.dscp, 4 * time.Millisecond, test.packetSize}, secondTenantOffset+source, secondTenantOffset+lhr, test.burstLength, test.period)
					}
				}
				time.Sleep(6 * time.Second)
				b.assertNoLoss(observeFlows([]*flow{call}, 6*time.Second, func() {}))
			})
		})
	}
}

func TestPulsesThatFitLoseNothing(t *testing.T) {
	for name, sources := range map[string][]int{"one PoP": {iad, iad, iad}, "two PoPs": {iad, sin}, "unequal": {iad, iad, sin}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTenantsOnSharedPorts(t, func(b *backbone) {
				var flows []*flow
				for _, source := range sources {
					flows = append(flows, b.startBursts(trafficKind{voice.dscp, 4 * time.Millisecond, 1250}, source, lhr, 100, 900*time.Millisecond))
				}
				time.Sleep(time.Second)
				b.assertNoLoss(observeFlows(flows, 10*time.Second, func() {}))
			})
		})
	}
}

func TestRarePulsesSpareTheCallOfAnotherTenant(t *testing.T) {
	t.Parallel()
	runTenantsOnSharedPorts(t, func(b *backbone) {
		const period = 5 * time.Second
		call := b.startFlow(voice, iad, lhr)
		for _, source := range []int{iad, sin} {
			b.startBursts(trafficKind{voice.dscp, time.Millisecond, 1250}, secondTenantOffset+source, secondTenantOffset+lhr, 200, period)
		}
		time.Sleep(3 * period)
		lostCount := countLostPackets(observeFlows([]*flow{call}, 2*period, func() {}))
		knownbug.ExpectFailure(b.t, "journal/bug-pulsed-flood.md", knownbug.Nondeterministic, func(t require.TestingT) { assert.Zero(t, lostCount) })
	})
}

// Each flow of a pulse has a quarter of the port's rate.
func TestBulkYieldsToPulsesThatFit(t *testing.T) {
	for name, test := range map[string]struct{ bulkSource, flowCount int }{"same PoP": {iad, 3}, "other PoP": {sin, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTenantsOnSharedPorts(t, func(b *backbone) {
				b.startFlows(backup, 10, test.bulkSource, lhr)
				var flows []*flow
				for range test.flowCount {
					flows = append(flows, b.startBursts(trafficKind{voice.dscp, 4 * time.Millisecond, 1180}, iad, lhr, 30, 250*time.Millisecond))
				}
				time.Sleep(stableTime)
				b.assertNoLoss(observeFlows(flows, 5*time.Second, func() {}))
			})
		})
	}
}
