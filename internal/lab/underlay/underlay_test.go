package underlay

import (
	"bytes"
	"encoding/gob"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vasterline.dev/vasterline/internal/lab/scenario"
)

// PoP indexes in the built-in world.
const iad, lhr, sin, sjc, fra = 0, 1, 2, 3, 4

func buildNetwork(t *testing.T, text string) *Network {
	definition, err := scenario.Parse("test.yaml", []byte(text))
	require.NoError(t, err)
	network, err := Build(definition)
	require.NoError(t, err)
	return network
}

// applyEvents selects site 0 for set_access and replicas 0 and 1 for a partition of controllers.
func applyEvents(t *testing.T, network *Network, texts ...string) *State {
	var faults []Fault
	for _, text := range texts {
		event, err := scenario.ParseEvent(text)
		require.NoError(t, err)
		require.NoError(t, network.CheckEvent(event))
		fault := Fault{Event: event, Sites: []int{0}}
		if event.Controller != "" {
			fault.Controllers = []int{0, 1}
		}
		faults = append(faults, fault)
	}
	// The faults reach the emulator through gob.
	var buffer bytes.Buffer
	var decoded []Fault
	require.NoError(t, gob.NewEncoder(&buffer).Encode(faults))
	require.NoError(t, gob.NewDecoder(&buffer).Decode(&decoded))
	return NewState(network, decoded)
}

func TestBuildPlacesSitesAndControllers(t *testing.T) {
	const text = "{underlay: {pops: 12}, sites: {count: 5000, zipf_exponent: 1}, controllers: 5}"
	network := buildNetwork(t, text)
	assert.Equal(t, network, buildNetwork(t, text))
	assert.Equal(t, 12*11*4, network.CountPaths())
	require.Len(t, network.Sites, 5000)
	siteCounts := make([]float64, 12)
	for index, site := range network.Sites {
		siteCounts[site.PrimaryPoP]++
		require.True(t, index >= 12 || site.PrimaryPoP == index)
		require.NotEqual(t, site.PrimaryPoP, site.SecondaryPoP)
		require.True(t, minAccessDelay <= site.AccessDelay && site.AccessDelay <= maxAccessDelay)
	}
	assert.InEpsilon(t, 4, siteCounts[0]/siteCounts[3], 0.2)
	assert.Equal(t, fra, network.Sites[lhr].SecondaryPoP)
	require.Len(t, network.ControllerPoPs, 5)
	for index, first := range network.ControllerPoPs {
		for _, second := range network.ControllerPoPs[:index] {
			assert.Greater(t, network.BestDelays[first][second], 40*time.Millisecond)
		}
	}
}

func TestBuildFromSparsePathsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "paths.csv")
	require.NoError(t, os.WriteFile(path, []byte(`source,destination,provider,delay_ms,jitter_ms,loss_percent,capacity_mbps
x,y,a,10,2,1.5,30
x,y,b,8
y,z,a,5
`), 0o600))
	network := buildNetwork(t, "underlay: {path_capacity_mbps: 70, paths_file: "+path+"}")
	assert.Equal(t, 3, network.CountPaths())
	state := applyEvents(t, network, "{action: set_paths, down: false}")
	assert.Equal(t, Conditions{Delay: 10 * time.Millisecond, Jitter: 2 * time.Millisecond, LossPercent: 1.5, CapacityMbps: 30, MTU: 1500},
		state.GetPath(network.GetPathID(0, 1, 0)))
	assert.Equal(t, 70.0, state.GetPath(network.GetPathID(0, 1, 1)).CapacityMbps)
	assert.True(t, state.GetPath(network.GetPathID(0, 2, 0)).Down)
	assert.Equal(t, network.Sites[0].AccessDelay+13*time.Millisecond, state.GetLink(Endpoint{Kind: KindSite, Index: 0}, Endpoint{Kind: KindPoP, Index: 2}, 0).Delay)
	assert.True(t, state.GetLink(Endpoint{Kind: KindPoP, Index: 2}, Endpoint{Kind: KindSite, Index: 0}, 0).Down)
	assert.ErrorContains(t, network.CheckEvent(scenario.Event{Cable: "red-sea"}), "needs the built-in world")
}

func TestBuildNamesLineAndCause(t *testing.T) {
	for text, expected := range map[string]string{
		"underlay: {pops: 300}":                                       "underlay.pops: 300 exceeds the 240 PoPs",
		"underlay: {paths_file: missing.csv}":                         "underlay.paths_file: open missing.csv",
		"sites: {count: 7}":                                           "sites.count: 7 sites are too few",
		"sites: {count: 8, tenants: 9}":                               "sites.tenants: 9 tenants exceed",
		"traffic: [{to: [dxb]}]":                                      `traffic[0].to: unknown PoP "dxb"`,
		"traffic: [{flows: 600000}, {flows: 600000}]":                 "traffic[1].flows: the scenario exceeds",
		"events: [{action: kill, pop: busiest}]":                      `events[0].pop: unknown PoP "busiest"`,
		"events: [{action: set_paths, providers: [e], down: true}]":   `events[0].providers: unknown provider "e"`,
		"events: [{action: cut_cable, cable: red-sea-2}]":             `events[0].cable: unknown cable "red-sea-2"`,
		"events: [{action: partition, pops: [iad, busiest_transit]}]": `events[0].pops: unknown PoP`,
	} {
		definition, err := scenario.Parse("test.yaml", []byte("name: test\n"+text))
		require.NoError(t, err)
		_, err = Build(definition)
		assert.ErrorContains(t, err, "test.yaml:2: "+expected)
	}
}

func TestFaultsSelectLinks(t *testing.T) {
	network := buildNetwork(t, "underlay: {pops: 5}")
	links := map[string][2]Endpoint{
		"iad>lhr":      {{Kind: KindPoP, Index: iad}, {Kind: KindPoP, Index: lhr}},
		"lhr>iad":      {{Kind: KindPoP, Index: lhr}, {Kind: KindPoP, Index: iad}},
		"iad>sjc":      {{Kind: KindPoP, Index: iad}, {Kind: KindPoP, Index: sjc}},
		"sin>sjc":      {{Kind: KindPoP, Index: sin}, {Kind: KindPoP, Index: sjc}},
		"site0>iad":    {{Kind: KindSite, Index: 0}, {Kind: KindPoP, Index: iad}},
		"iad>site0":    {{Kind: KindPoP, Index: iad}, {Kind: KindSite, Index: 0}},
		"site0>lhr":    {{Kind: KindSite, Index: 0}, {Kind: KindPoP, Index: lhr}},
		"site1>iad":    {{Kind: KindSite, Index: 1}, {Kind: KindPoP, Index: iad}},
		"iad>replica0": {{Kind: KindPoPControl, Index: iad}, {Kind: KindController, Index: 0}},
		"replica0>iad": {{Kind: KindController, Index: 0}, {Kind: KindPoPControl, Index: iad}},
		"lhr>replica2": {{Kind: KindPoPControl, Index: lhr}, {Kind: KindController, Index: 2}},
		"replica0>1":   {{Kind: KindController, Index: 0}, {Kind: KindController, Index: 1}},
		"replica0>2":   {{Kind: KindController, Index: 0}, {Kind: KindController, Index: 2}},
		"replica2>0":   {{Kind: KindController, Index: 2}, {Kind: KindController, Index: 0}},
	}
	listDownLinks := func(event string) (names []string) {
		state := applyEvents(t, network, "{action: "+event+"}")
		for name, link := range links {
			if state.GetLink(link[0], link[1], 0).Down {
				names = append(names, name)
			}
		}
		return names
	}
	assert.Len(t, listDownLinks("set_paths, providers: [a], down: true"), len(links))
	for event, expected := range map[string][]string{
		"set_paths, providers: [b], down: true":           nil,
		"set_paths, from: [iad], down: true":              {"iad>lhr", "lhr>iad", "iad>sjc"},
		"set_paths, to: [iad], one_way: true, down: true": {"lhr>iad"},
		"set_paths, from: [lhr], to: [iad], down: true":   {"iad>lhr", "lhr>iad"},
		"set_access, pop: iad, down: true":                {"site0>iad", "iad>site0"},
		"set_access, pop: iad, down: true, one_way: true": {"iad>site0"},
		"partition, controller: majority":                 {"iad>replica0", "replica0>iad", "replica0>2", "replica2>0"},
		"partition, controller: majority, one_way: true":  {"replica0>iad", "replica0>2"},
		"partition, pops: all":                            {"iad>replica0", "replica0>iad", "lhr>replica2"},
		"partition, pops: [iad], one_way: true":           {"iad>replica0"},
		"cut_cable, cable: atlantic-north":                {"iad>lhr", "lhr>iad"},
		"kill, pop: iad":                                  nil,
		"pause, controller: majority":                     nil,
	} {
		assert.ElementsMatch(t, expected, listDownLinks(event), event)
	}
}

func TestLastFaultWinsPerValue(t *testing.T) {
	network := buildNetwork(t, "underlay: {pops: 2}")
	path := network.GetPathID(iad, lhr, 0)
	expected := network.Paths[path]
	expected.Delay, expected.LossPercent = expected.Delay-5*time.Millisecond, 3
	assert.Equal(t, expected, applyEvents(t, network,
		"{action: set_paths, down: true, add_delay_ms: 20, loss_percent: 3}",
		"{action: set_paths, down: false, add_delay_ms: -5}").GetPath(path))
	assert.True(t, applyEvents(t, network,
		"{action: cut_cable, cable: atlantic-north}", "{action: set_paths, down: false}").GetPath(path).Down)

	state := applyEvents(t, network,
		"{action: set_port, pop: iad, capacity_mbps: 5}", "{action: set_port, pop: iad, providers: [b], capacity_mbps: 9}")
	assert.Equal(t, []float64{5, 9, network.PortCapacityMbps},
		[]float64{state.GetPortCapacity(iad, 0), state.GetPortCapacity(iad, 1), state.GetPortCapacity(lhr, 1)})
}

func TestAddressesAreDistinctAcrossLabs(t *testing.T) {
	network := &Network{
		PoPs: slices.Repeat([]PoP{{MemberCount: scenario.MaxMembers}}, scenario.MaxPoPs), Providers: make([]string, 8),
		Sites: make([]Site, scenario.MaxSites), ControllerPoPs: make([]int, 1), UplinkCount: scenario.MaxUplinks,
	}
	isUsed := map[netip.AddrPort]bool{}
	for range 20 {
		plan, reservation, err := ReserveAddressPlan()
		require.NoError(t, err)
		defer reservation.Close()
		for _, endpoint := range []Endpoint{
			{Kind: KindPoP, Index: 0}, {Kind: KindPoP, Index: scenario.MaxPoPs - 1}, {Kind: KindPoPControl, Index: 0}, {Kind: KindController, Index: 0},
			{Kind: KindPoP, Index: scenario.MaxPoPs - 1, Member: scenario.MaxMembers - 1}, {Kind: KindPoPControl, Member: 1},
			{Kind: KindSite, Index: scenario.MaxSites - 1}, {Kind: KindSite, Index: scenario.MaxSites - 1, Uplink: scenario.MaxUplinks - 1},
		} {
			for provider := range network.Providers {
				advertised := plan.GetAdvertisedAddress(endpoint, provider)
				isUsed[plan.GetListenAddress(endpoint, provider)] = true
				require.False(t, isUsed[advertised])
				isUsed[advertised] = true
				parsedEndpoint, parsedProvider, ok := network.ParseAddress(advertised.Addr().As4())
				require.Equal(t, []any{endpoint, provider, true}, []any{parsedEndpoint, parsedProvider, ok})
			}
		}
	}
}
