package chaos

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"vasterline.dev/vasterline/internal/lab/scenario"
)

// smallRoundCount rounds outlast the 5 minutes of a session key.
const smallRoundCount = 18

const smallHeaderTemplate = `
name: small-chaos-%[1]d
seed: %[1]d
underlay: {pops: %[2]d, path_capacity_mbps: 20, port_capacity_mbps: 60, members: {%[3]s: 2}}
sites: {count: %[4]d, tenants: 2, uplinks: %[5]d}
config_load: {clients: 4, writes_per_second: 10, reads_per_second: 40}
traffic:
- {name: calls, class: voice, flows: 3, packets_per_second: 25, bidirectional: true}
- {name: orders, class: trading, flows: 2, packets_per_second: 25, packet_bytes: 128}
- {name: reachability, pairs: all_pops, packets_per_second: 2, packet_bytes: 64}
- {name: office, flows: 8, packets_per_second: 5, packet_bytes: <576|1400|1500>}
- {name: backups, class: bulk, flows: 3, packets_per_second: 50, packet_bytes: <1280|1500>}
`

// DrawSmallScenario returns a scenario of 2 to 4 PoPs with unequal providers, offline sites and bursts. Its rounds
// have one fault for an even seed, and two for an odd one. Its events without an undo describe the backbone.
func DrawSmallScenario(seed int64) (*scenario.Scenario, error) {
	const sitesPerPoP = 5
	g := newGenerator(rand.New(rand.NewPCG(uint64(seed), 1)), 2, 4, 1)
	popCount := len(g.choices["pop"])
	var text strings.Builder
	fmt.Fprintf(&text, smallHeaderTemplate, seed, popCount, g.choices["redundant"][0], sitesPerPoP*popCount, len(g.choices["uplink"]))
	for round := range smallRoundCount {
		start := firstRoundTime + time.Duration(round)*roundDuration + g.drawDuration(startWindow)
		fmt.Fprintf(&text, "- {class: <voice|trading|default|bulk>, flows: <2|20>, packets_per_second: 100, packet_bytes: <200|1400>, start: %v, stop: %v}\n",
			start, start+shortDuration/4+g.drawDuration(shortDuration))
	}
	result, err := scenario.Parse("chaos", []byte(g.expandTemplate("duration: 1h"+text.String()+"events:\n"+g.drawPermanentEvents())))
	if err != nil {
		return nil, err
	}
	roundSize := 1 + int(seed&1)
	return result, g.addRounds(result, g.Perm(len(faultTemplates))[:roundSize*smallRoundCount], roundSize)
}

// drawPermanentEvents takes up to two providers from each PoP, makes one provider slower, and takes some sites offline.
func (g generator) drawPermanentEvents() string {
	var text strings.Builder
	providers := g.choices["provider"]
	for _, pop := range g.choices["pop"] {
		for _, index := range g.Perm(len(providers))[:min(g.IntN(4), 2)] {
			fmt.Fprintf(&text, "- {action: set_member, pop: %s, member: 0, providers: %s, down: true}\n", pop, providers[index])
			if pop == g.choices["redundant"][0] {
				fmt.Fprintf(&text, "- {action: set_member, pop: %s, member: 1, providers: %s, down: true}\n", pop, providers[index])
			}
		}
	}
	text.WriteString("- {action: set_paths, providers: <provider>, from: <pop>, add_delay_ms: <0|20|80>, jitter_ms: <0|3|10>}\n")
	offlinePoP := g.expandTemplate("<pop>")
	for _, uplink := range g.choices["uplink"] {
		fmt.Fprintf(&text, "- {action: set_uplink, pop: %s, sites_percent: 20, uplink: %s, down: true}\n", offlinePoP, uplink)
	}
	return text.String()
}
