package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	controlv1 "vasterline.dev/vasterline/api/vasterline/control/v1"
	v1 "vasterline.dev/vasterline/api/vasterline/v1"
)

// assertUplinkStates checks the reports of iad about its site for duration. Each of expected is "EDGE/UPLINK IS_UP".
func (b *backbone) assertUplinkStates(duration time.Duration, expected ...string) {
	rowCount := 0
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		for _, site := range b.planner.GetSnapshot().Reports[iad+1].Sites {
			if site.GetSite() != iad+1 {
				continue
			}
			isUp := map[string]bool{} // The session of an earlier run of the edge has a row of its own.
			for _, uplink := range site.GetUplinks() {
				name := fmt.Sprint(uplink.GetEdge(), "/", uplink.GetUplink())
				isUp[name] = isUp[name] || uplink.GetState() == controlv1.PathState_PATH_STATE_UP
			}
			var states []string
			for name, state := range isUp {
				states = append(states, fmt.Sprintf("%s %t", name, state))
			}
			rowCount++
			require.ElementsMatch(b.t, expected, states, "%v before the end", time.Until(end))
		}
	}
	require.NotZero(b.t, rowCount)
}

func TestDeadUplinkStaysInTheStatus(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 1703, popCount: 2, uplinkCount: 2}, func(b *backbone) {
		undo := b.degradeUplink(1, "down: true")
		time.Sleep(15 * time.Second)
		b.assertUplinkStates(8*time.Minute, "0/0 true", "0/1 false")
		b.pops[iad].stop()
		b.startPoP(iad)
		time.Sleep(2 * time.Minute)
		b.assertUplinkStates(10*time.Second, "0/0 true", "0/1 false")
		undo()
		time.Sleep(time.Minute)
		b.assertUplinkStates(10*time.Second, "0/0 true", "0/1 true")

		b.sites[iad].stop()
		b.network.topology.UplinkCount = 1
		b.startEdge(iad)
		time.Sleep(15 * time.Second)
		b.assertUplinkStates(10*time.Second, "0/0 true")
	})
}

func TestDeadEdgeStaysInTheStatus(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 1703, popCount: 2, uplinkCount: 2}, func(b *backbone) {
		pair := b.startTwoEdges(false)
		pair.hosts[1].stop()
		time.Sleep(15 * time.Second)
		b.assertUplinkStates(8*time.Minute, "0/0 true", "1/0 false")
		b.sites[iad].object.SecondIdentity = nil
		b.putObjects(v1.NewObject(b.sites[iad].object))
		time.Sleep(time.Second)
		b.assertUplinkStates(10*time.Second, "0/0 true")
	})
}
