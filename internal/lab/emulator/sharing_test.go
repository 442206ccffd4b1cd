package emulator

import (
	"maps"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vasterline.dev/vasterline/internal/lab/underlay"
)

func newMember(pop, member int) underlay.Endpoint {
	return underlay.Endpoint{Kind: underlay.KindPoP, Index: pop, Member: member}
}

func TestLinksShareCapacity(t *testing.T) {
	const limitedCount, sentCount = 1050, 4000
	const limitedUplink = "{action: set_uplink, pop: iad, capacity_mbps: 10}"
	betweenMembers := func(index int) (_, _ underlay.Endpoint) { return newMember(0, index%4), newMember(1, index%3) }
	for name, test := range map[string]struct {
		fault         string
		selectLink    func(index int) (source, destination underlay.Endpoint)
		expectedCount int
	}{
		"path":             {"{action: set_paths, capacity_mbps: 10}", betweenMembers, limitedCount},
		"source port":      {"{action: set_port, pop: iad, capacity_mbps: 10}", betweenMembers, limitedCount},
		"destination port": {"{action: set_port, pop: lhr, capacity_mbps: 10}", betweenMembers, limitedCount},
		"lan":              {"{action: set_port, pop: iad, capacity_mbps: 10}", func(int) (_, _ underlay.Endpoint) { return newMember(0, 0), newMember(0, 1) }, sentCount},
		"upload":           {limitedUplink, func(index int) (_, _ underlay.Endpoint) { return newSite(0), newPoP(index % 2) }, limitedCount},
		"download":         {limitedUplink, func(index int) (_, _ underlay.Endpoint) { return newMember(0, index%2), newSite(0) }, limitedCount},
		"other uplink": {limitedUplink, func(int) (_, _ underlay.Endpoint) {
			return newPoP(0), underlay.Endpoint{Kind: underlay.KindSite, Uplink: 1}
		}, sentCount},
	} {
		s := newSimulation(t, 2, test.fault)
		for index := range sentCount {
			source, destination := test.selectLink(index)
			s.sendDatagram(source, destination, 1250)
			s.advanceTime(250 * time.Microsecond)
		}
		s.advanceTime(time.Second)
		assert.InDelta(t, test.expectedCount, len(s.deliveries), 2, name)
	}
}

func TestUplinkKeepsOrderWhenItsLimitEnds(t *testing.T) {
	s := newSimulation(t, 2, "{action: set_uplink, pop: iad, capacity_mbps: 1}")
	s.sendDatagram(newPoP(0), newSite(0), 1250)
	s.setFaults()
	s.sendDatagram(newPoP(0), newSite(0), 1250)
	s.advanceTime(time.Second)
	assert.Equal(t, []int{0, 1}, s.listSequences())
}

// An inbound queue has no mutex.
func TestOneShardOwnsEachInboundQueue(t *testing.T) {
	emulator := openEmulator(t)
	runEmulator(t, emulator)
	site := openNode(t, emulator, newSite(1), 0)
	for index := range 4 {
		member := openNode(t, emulator, newMember(1, index), 0)
		site.sendText("request", member.advertised)
		member.expectText("request")
		member.sendText("response", emulator.options.Plan.GetAdvertisedAddress(newSite(1), index))
		site.expectText("response")
	}
	var linkCounts []int
	for _, shard := range emulator.shards {
		shard.mutex.Lock()
		countsByKind := map[underlay.Kind]int{}
		for _, link := range shard.links {
			countsByKind[link.destination.Kind]++
		}
		shard.mutex.Unlock()
		linkCounts = slices.AppendSeq(linkCounts, maps.Values(countsByKind))
	}
	require.Equal(t, []int{4, 4}, linkCounts)
}

func TestReplyReachesTheEphemeralPortOfAnUplink(t *testing.T) {
	emulator := openEmulator(t)
	runEmulator(t, emulator)
	address := emulator.options.Plan.ListUplinkAddresses(1, 2)[1].Addr()
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: address.AsSlice()})
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(30*time.Second)))
	site, pop := testNode{UDPConn: conn, t: t}, openNode(t, emulator, newPoP(1), 0)
	site.sendText("request", pop.advertised)
	pop.sendText("response", pop.expectText("request"))
	site.expectText("response")
}
