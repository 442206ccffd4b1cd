package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	v1 "vasterline.dev/vasterline/api/vasterline/v1"
)

func TestNewBulkClassOrClassRateLosesNothing(t *testing.T) {
	for name, applyChange := range map[string]func(*backbone){
		"new class": func(b *backbone) {
			b.putObjects(v1.NewObject(&v1.Class{Name: "archive", Id: 9, Objective: v1.Class_BANDWIDTH}),
				v1.NewObject(&v1.Policy{Name: "first", Tenant: "first", Rules: []*v1.Rule{{Protocol: "udp", Class: "archive"}}}))
		},
		"class rate": func(b *backbone) {
			b.sites[iad].object.ClassRatesMbps = map[string]float64{"default": 0.25}
			b.putObjects(v1.NewObject(b.sites[iad].object))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runBackbone(t, backboneOptions{popCount: 4, pathMbps: 12, portMbps: 12}, func(b *backbone) {
				b.startFlow(newDefaultTraffic(6), iad, lhr)
				time.Sleep(stableTime)
				outcomes := observeFlows(b.flows, stableTime, func() { applyChange(b) })
				b.assertMaxGap(outcomes, recoveryLimit)
				assert.Zero(b.t, countLostPackets(outcomes))
			})
		})
	}
}
