package virtual

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/common/expfmt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "vasterline.dev/vasterline/api/vasterline/v1"
)

func (b *backbone) drainFirstPort(index int) {
	b.pops[index].object.Ports[0].Drained = true
	b.putObjects(v1.NewObject(b.pops[index].object))
}

func (b *backbone) disconnectPorts(providers string) (reconnect func()) {
	undoPaths := b.network.applyFault("{action: set_paths, from: iad, down: true, providers: " + providers + "}")
	undoAccess := b.network.applyFault("{action: set_access, pop: iad, down: true, providers: "+providers+"}", b.listSitesAt(iad)...)
	return func() {
		undoPaths()
		undoAccess()
	}
}

func TestDrainedPortYieldsToPortsInHoldDown(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 11, popCount: 4}, func(b *backbone) {
		// One copy at a time, because the hedge of a call would hide the use of the port.
		kind := trafficKind{0, 10 * time.Millisecond, 64}
		flows := []*flow{b.startFlow(kind, iad, sin), b.startFlow(kind, sin, iad)}
		for range 2 {
			reconnect := b.disconnectPorts("[b, c, d]")
			time.Sleep(3 * time.Second)
			reconnect()
			time.Sleep(4 * time.Second)
		}
		b.drainFirstPort(iad)
		require.True(b.t, b.waitUntilSafeToStop(iad))
		b.assertNoLoss(observeFlows(flows, 2*time.Second, func() { b.disconnectPorts("a") }))
	})
}

func TestPortDrainWaitsForAccessLinksWithoutAnotherPort(t *testing.T) {
	for _, pair := range [][2]int{{iad, sin}, {sin, iad}} {
		t.Run(fmt.Sprint(pair), func(t *testing.T) {
			t.Parallel()
			runBackbone(t, backboneOptions{seed: 11, popCount: 4}, func(b *backbone) {
				undo := b.network.applyFault("{action: set_access, pop: iad, providers: [b, c, d], down: true}", iad)
				b.startFlow(trafficKind{0, 500 * time.Millisecond, 64}, pair[0], pair[1])
				time.Sleep(stableTime)
				b.drainFirstPort(iad)
				assert.False(b.t, b.waitUntilSafeToStop(iad))
				undo()
				time.Sleep(stableTime)
				assert.True(b.t, b.waitUntilSafeToStop(iad))
			})
		})
	}
}

func TestPortDrainIgnoresSecondCopies(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 11, popCount: 4, initialFaults: []string{"{action: set_paths, providers: [c, d], down: true}"}}, func(b *backbone) {
		flows := []*flow{b.startFlow(trading, iad, sin), b.startFlow(trading, sin, iad)}
		time.Sleep(time.Second)
		b.drainFirstPort(iad)
		require.True(b.t, b.waitUntilSafeToStop(iad))
		b.assertNoLoss(observeFlows(flows, 2*time.Second, func() { b.disconnectPorts("a") }))
	})
}

func TestPortWithAOneWayOutageIsDown(t *testing.T) {
	for _, direction := range []string{"from", "to"} {
		for _, popCount := range []int{2, 4} {
			t.Run(fmt.Sprint(direction, popCount), func(t *testing.T) {
				t.Parallel()
				runBackbone(t, backboneOptions{seed: 11, popCount: popCount}, func(b *backbone) {
					undo := b.network.applyFault("{action: set_paths, providers: a, down: true, one_way: true, " + direction + ": iad}")
					for _, isDown := range []bool{true, false} {
						time.Sleep(stableTime)
						assert.Equal(b.t, isDown, !b.getPoPStatus(iad).GetPorts()[0].GetUp())
						text, err := testutil.CollectAndFormat(b.pops[iad].node, expfmt.TypeTextPlain, "vasterline_pop_port_down")
						require.NoError(b.t, err)
						assert.Equal(b.t, isDown, strings.Contains(string(text), `{provider="a"} 1`))
						assert.Contains(b.t, string(text), `{provider="b"} 0`)
						undo()
					}
				})
			})
		}
	}
}

func TestRedeclaredPortHasItsRealRate(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 11, popCount: 3}, func(b *backbone) {
		object := b.pops[iad].object
		for _, ports := range [][]*v1.Port{object.GetPorts()[1:], object.GetPorts()} {
			object.Ports = ports
			b.putObjects(v1.NewObject(object))
			for range 20 {
				time.Sleep(100 * time.Millisecond)
				for _, port := range append(b.getPoPStatus(iad).GetPorts(), b.getPoPStatus(lhr).GetPorts()...) {
					require.Less(b.t, max(port.GetOutbound().GetRateMbps(), port.GetInbound().GetRateMbps()), 1.0)
				}
			}
		}
	})
}
