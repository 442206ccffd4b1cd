package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vasterline.dev/vasterline/internal/lab/evidence"
	"vasterline.dev/vasterline/internal/lab/report"
	"vasterline.dev/vasterline/internal/lab/scenario"
	"vasterline.dev/vasterline/internal/wire"
)

func TestRepairIsTheEpochThatLeavesTheFailedPath(t *testing.T) {
	f := newFixture()
	f.addFault(t, newInterval(10, 20), "{action: set_paths, providers: [a], down: true}")
	f.addFlow(scenario.ClassDefault, func(sendTime time.Duration) outcome {
		result := outcome{path: newPath(0, 0, 2), editStamp: func(_ int, stamp *wire.Stamp) {
			stamp.Epoch += wire.Epoch(min(max(sendTime-10*time.Second, 0)/(300*time.Millisecond), 3))
		}}
		if sendTime > 10600*time.Millisecond {
			result.path = newPath(1, 0, 2)
		}
		return result
	})
	event := f.checkRun(t, report.SingleEpoch).Events[0] // The fixture publishes only the first epoch.
	assert.Equal(t, []float64{307, 607, 907}, event.NewEpochsMs)
	assert.Equal(t, report.Repair{Ms: report.Distribution{P50: 607, P99: 607, Max: 607}, Epochs: 1}, event.Repair)
}

func TestEnforcementEndsWithTheLastPacketToADeletedSite(t *testing.T) {
	f := newFixture()
	f.addEvent(newInterval(10, 30))
	f.Run.Timeline.OwnerChanges = []evidence.OwnerChange{{InitialOwner: 2, Owner: evidence.NoSite, Interval: newInterval(10, 10.1)}}
	f.addDisturbedFlow(scenario.ClassDefault, newInterval(10.41, 30), outcome{})
	assert.InDelta(t, 307, f.checkRun(t).Events[0].EnforcementMs.Max, 0.1)
}
