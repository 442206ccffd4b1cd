package e2e

import (
	"encoding/json"
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var measuresUplinks = flag.Bool("measure-uplinks", false, "measure throughput, failover and queueing on uplinks, which takes 5 minutes")

func skipUnlessMeasuring(t *testing.T) {
	if !*measuresUplinks {
		t.Skip("needs -measure-uplinks")
	}
}

func startMeasuredUplinks(t *testing.T) (c *cluster, edge, remote host, routers []host) {
	skipUnlessMeasuring(t)
	c = startCluster(t, "nft", "tc", "iperf3")
	edge, remote = c.startEdgeWithUplinks(), c.startEdge("red-2")
	for index := range 2 {
		routers = append(routers, c.addISP(edge, index+1))
		routers[index].requireScript(masqueradeRule + "; for name in lan wan; do tc qdisc add dev $name root tbf rate 50mbit burst 32k latency 30ms; done")
	}
	c.waitForEdgeStatus(edge, bothUplinksCarryBulk)
	edge.waitUntilReachable("10.2.0.1")
	return c, edge, remote, routers
}

// dropEverything makes a router discard what it would forward, without an ICMP error or a change of carrier.
func (h host) dropEverything() (undo func()) {
	h.requireScript("nft 'table inet outage { chain forward { type filter hook forward priority 0; policy drop; }; }'")
	return func() { h.requireScript("nft delete table inet outage") }
}

// measureTCP returns the rate of iperf3 between edge and 10.2.0.1 on remote, in Mbit/s.
func measureTCP(edge, remote host, flags string) float64 {
	remote.requireScript("iperf3 --server --one-off --daemon")
	remote.waitUntil("ss -ltn | grep -q 5201")
	var result struct {
		End struct {
			Received struct {
				Rate float64 `json:"bits_per_second"`
			} `json:"sum_received"`
		}
	}
	require.NoError(edge.t, json.Unmarshal([]byte(edge.requireScript("iperf3 --client 10.2.0.1 --json %s; sleep 1", flags)), &result))
	return result.End.Received.Rate / 1e6
}

func TestMeasureUplinkThroughput(t *testing.T) {
	c, edge, remote, routers := startMeasuredUplinks(t)
	measureMbps := func(flags string) float64 { return measureTCP(edge, remote, flags+" --parallel 16 --time 10") }
	for range 3 {
		c.waitForEdgeStatus(edge, bothUplinksCarryBulk)
		time.Sleep(2 * time.Second) // The PoP's hold-down may end later than the edge's.
		twoMbps := [...]float64{measureMbps(""), measureMbps("--reverse")}
		undo := routers[1].dropEverything()
		c.waitForEdgeStatus(edge, `west +isp2 +down`)
		oneMbps := [...]float64{measureMbps(""), measureMbps("--reverse")}
		undo()
		for index, direction := range [...]string{"upload", "download"} {
			t.Logf("%s: %.1f Mbit/s on one uplink, %.1f on two", direction, oneMbps[index], twoMbps[index])
			assert.GreaterOrEqual(t, twoMbps[index]/oneMbps[index], 1.8)
		}
	}
}

// Each run has one failure per uplink, because later ones get long hold-downs. Use -count for more samples.
func TestMeasureUplinkFailover(t *testing.T) {
	c, edge, _, routers := startMeasuredUplinks(t)
	for index, router := range routers {
		c.waitForEdgeStatus(edge, bothUplinksCarryBulk)
		voice, undo := failUplinkUnderTraffic(edge, router)
		undo()
		gap := findLongestGap(t, voice, time.Time{}) - 20*time.Millisecond
		t.Logf("uplink %d: voice gap %v", index, gap.Round(time.Millisecond))
		assert.LessOrEqual(t, gap, 150*time.Millisecond)
	}
}
