package e2e

import (
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startEdgeBehindLine starts red-1 behind a line of 20 Mbit/s with a queue of 50 ms. rates follows its uplink's name.
func (c *cluster) startEdgeBehindLine(rates string) (edge, router host) {
	edge = c.addSiteHost("red-1")
	edge.requireScript("ip link delete wan")
	router = c.addISP(edge, 1)
	router.requireScript(masqueradeRule + "; for name in lan wan; do tc qdisc add dev $name root tbf rate 20mbit burst 8k latency 50ms; done")
	c.enrollNode(edge, "edge", "red-1", "join --uplink default"+rates+" "+c.requireCLI("token join site red-1"))
	return edge, router
}

func TestDeclaredRatesKeepLineFromOverflowing(t *testing.T) {
	c := startCluster(t, "nft", "tc")
	remote := c.startEdge("red-2")
	edge, router := c.startEdgeBehindLine("=20/20")
	router.requireScript(`nft 'table ip marks { chain forward { type filter hook forward priority 0
		iifname lan ip dscp ef counter; iifname wan ip dscp ef counter; }; }'`)
	requireDownload(edge, remote, "10.2.0.1")
	requireDownload(remote, edge, "10.1.0.1")
	assert.NotRegexp(t, "dropped [1-9]|packets [1-9]", router.requireScript("tc -s qdisc; nft list table marks"))
	edge.requireScript("ping -q -Q 0xb8 -i 0.02 -c 10 10.2.0.1")
	assert.NotContains(t, router.requireScript("nft list table marks"), "packets 0", "calls must be marked in both directions")
}

// measureVoiceRoundTrips returns the sorted round trips of a call to 10.2.0.1, in milliseconds.
func (h host) measureVoiceRoundTrips(duration time.Duration) (roundTrips []float64) {
	output, _ := h.runScript("ping -Q 0xb8 -s 172 -i 0.02 -c %d 10.2.0.1", duration/(20*time.Millisecond))
	for _, match := range regexp.MustCompile(`time=([0-9.]+)`).FindAllStringSubmatch(output, -1) {
		milliseconds, _ := strconv.ParseFloat(match[1], 64)
		roundTrips = append(roundTrips, milliseconds)
	}
	slices.Sort(roundTrips)
	return roundTrips
}

// The transfer starts during the call, so the percentiles include its slow start.
func TestMeasureCallBesideTransfer(t *testing.T) {
	skipUnlessMeasuring(t)
	for _, rates := range []string{"=20/20", ""} {
		t.Run("rates"+rates, func(t *testing.T) {
			c := startCluster(t, "nft", "tc", "iperf3")
			remote := c.startEdge("red-2")
			edge, _ := c.startEdgeBehindLine(rates)
			edge.waitUntilReachable("10.2.0.1")
			t.Logf("download alone: %.1f Mbit/s", measureTCP(edge, remote, "--reverse -C cubic --parallel 4 --time 5"))
			for _, flags := range []string{"--reverse -C cubic", "-C bbr"} {
				idle := edge.measureVoiceRoundTrips(time.Second)
				var loaded []float64
				var group sync.WaitGroup
				group.Go(func() { loaded = edge.measureVoiceRoundTrips(20 * time.Second) })
				rateMbps := measureTCP(edge, remote, flags+" --parallel 4 --time 20")
				group.Wait()
				require.Greater(t, len(loaded), 900)
				base := idle[len(idle)/2]
				t.Logf("%s: %.1f Mbit/s; voice has %d of 1000 replies, p50 %+.1f ms, p99 %+.1f ms, maximum %+.1f ms",
					flags, rateMbps, len(loaded), loaded[len(loaded)/2]-base, loaded[len(loaded)*99/100]-base, slices.Max(loaded)-base)
			}
		})
	}
}

func TestTraceAndStatusReportLossyLine(t *testing.T) {
	c := startCluster(t, "nft", "tc")
	c.startEdge("red-2")
	edge, router := c.startEdgeBehindLine("")
	edge.waitUntilReachable("10.2.0.1")
	router.requireScript(`nft 'table ip loss { chain forward { type filter hook forward priority 0
		iifname lan numgen inc mod 13 0 drop; iifname wan numgen inc mod 13 0 drop; }; }'`)
	edge.requireScript("ping -q -Q 0xb8 -i 0.005 -c 400 10.2.0.1")
	c.waitForEdgeStatus(edge, "calls are sent in several copies")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		output, _ := c.runCLI("trace red-2 10.1.0.1")
		assert.Regexp(t, `red-1 .*lossy \(\d+% loss\)`, output)
	}, 10*time.Second, 100*time.Millisecond)
}
