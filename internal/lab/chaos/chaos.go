// Package chaos draws scenarios in which faults of every kind overlap.
package chaos

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"vasterline.dev/vasterline/internal/lab/scenario"
	"vasterline.dev/vasterline/internal/lab/world"
)

// The faults of a round start within startWindow. A long fault leaves stable time, in which the
// checker judges loss, stretch and utilization, both before and after its undo.
const (
	firstRoundTime = 7 * time.Second
	roundDuration  = 22 * time.Second
	faultsPerRound = 3
	startWindow    = 3 * time.Second
	shortDuration  = 200 * time.Millisecond
	longDuration   = 10 * time.Second
	durationJitter = 2 * time.Second
)

// In a template, <x|y> expands to one of its alternatives, and <name> to a value from generator.choices.
var placeholderPattern = regexp.MustCompile(`<[^>]+>`)

const headerTemplate = `
name: chaos-%[1]d
seed: %[1]d
controllers: <3|3|5>
underlay: {pops: %[2]d, path_capacity_mbps: 20, port_capacity_mbps: 60, members: {%[3]s: 2, %[4]s: 2, %[5]s: <2|3|4>}}
sites: {count: 160, tenants: 5, uplinks: %[6]d}
config_load: {clients: 4, writes_per_second: 10, reads_per_second: 40}
traffic:
- {name: calls, class: voice, pairs: zipf, flows: 24, bidirectional: true}
- {name: broadcasts, class: voice, flows: 8}
- {name: orders, class: trading, flows: 4, packet_bytes: 128, bidirectional: true}
- {name: reachability, pairs: all_pops, packets_per_second: 2, packet_bytes: 64}
- {name: office, flows: 20, packets_per_second: 10, packet_bytes: <576|1400|1500>}
- {name: backups, class: bulk, flows: 10, to: <pop>, packets_per_second: 100, packet_bytes: <1280|1500>}
`

// Each scenario has each of these once.
var faultTemplates = []string{
	"set_paths, providers: <provider>, down: true",
	"set_paths, providers: <provider>, <from|to>: <pop>, one_way: true, down: true",
	"set_paths, <from|to>: <pop>, one_way: <true|false>, down: true",
	"set_paths, providers: <provider>, loss_percent: <4|10|40>, loss_burst: <1|2|4>",
	"set_paths, providers: <provider>, from: <pop>, one_way: <true|false>, add_delay_ms: <-15|30|150>, jitter_ms: <0|3>",
	"set_paths, providers: <provider>, to: <pop>, capacity_mbps: <3|8>",
	"set_paths, providers: <provider>, mtu: <1280|1400>",
	"set_paths, providers: <provider>, duplicate_percent: <5|50>, corrupt_percent: <0.1|5>",
	"set_port, pop: <victim>, providers: <provider>, capacity_mbps: <5|10>",
	"set_access, pop: <victim>, sites_percent: <percent>, down: true",
	"set_access, pop: <victim>, sites_percent: <percent>, <loss_percent: 20|add_delay_ms: 40|mtu: 1300|duplicate_percent: 20>",
	"set_access, pop: <victim>, sites_percent: <percent>, rebind: true",
	"set_uplink, pop: <victim>, sites_percent: <percent>, uplink: <uplink>, one_way: <true|false>, down: true",
	"set_uplink, pop: <victim>, sites_percent: <percent>, uplink: <uplink>, <loss_percent: 8|add_delay_ms: 40|mtu: 1300|capacity_mbps: 2>",
	"set_member, pop: <redundant>, member: <0|1>, providers: <provider>, one_way: <true|false>, down: true",
	"set_member, pop: <redundant>, member: <0|1>, lan: <true|true|false>, one_way: <true|false>, down: true",
	"cut_cable, cable: <atlantic-north|pacific-north|red-sea>",
	"kill, pop: <victim>",
	"kill, pop: <victim>, disk: empty",
	"kill, pop: <victim>, disk: stale",
	"pause, pop: <victim>",
	"kill, pop: <redundant>, member: <0|1>, disk: <keep|empty|stale>",
	"pause, pop: <redundant>, member: <0|1>",
	// A majority with damaged disks needs an operator's restore, so only a minority loses its disks.
	"kill, controller: <leader|follower|minority>, disk: <empty|stale>",
	"kill, controller: <replicas>",
	"pause, controller: <replicas>",
	"partition, controller: <replicas>, one_way: <true|false>",
	"partition, pops: <pop>, one_way: <true|false>",
	"partition, pops: all, one_way: <true|false>",
	"drain, pop: <victim>, restart: <true|false>",
	"drain, pop: <redundant>, member: <0|1>, restart: <true|false>",
	"move_sites, pop: <victim>, sites_percent: <percent>",
	"move_prefixes, pop: <victim>, sites_percent: <20|50>",
	"delete_sites, pop: <victim>, sites_percent: <20|50>",
	"deny_sites, pop: <victim>, sites_percent: <20|50>",
	"revoke_sites, pop: <victim>, sites_percent: <20|50>",
}

type generator struct {
	*rand.Rand
	choices map[string][]string
}

// DrawScenario returns the same scenario for the same seed.
func DrawScenario(seed int64) (*scenario.Scenario, error) {
	g := newGenerator(rand.New(rand.NewPCG(uint64(seed), 0)), 8, 16, 3)
	redundantPoPs := g.choices["redundant"]
	header := fmt.Sprintf(headerTemplate, seed, len(g.choices["pop"]), redundantPoPs[0], redundantPoPs[1], redundantPoPs[2], len(g.choices["uplink"]))
	result, err := scenario.Parse("chaos", []byte(g.expandTemplate(header)))
	if err != nil {
		return nil, err
	}
	return result, g.addRounds(result, g.Perm(len(faultTemplates)), faultsPerRound)
}

// newGenerator draws the PoPs, redundantCount of them with several members, and the uplinks.
func newGenerator(random *rand.Rand, minPoPCount, maxPoPCount, redundantCount int) generator {
	var popNames []string
	for _, city := range world.ListCities()[:minPoPCount+random.IntN(maxPoPCount-minPoPCount+1)] {
		popNames = append(popNames, city.Code)
	}
	var redundantPoPs []string
	for _, index := range random.Perm(len(popNames))[:redundantCount] {
		redundantPoPs = append(redundantPoPs, popNames[index])
	}
	return generator{random, map[string][]string{
		"pop":       popNames,
		"victim":    slices.Concat(popNames, slices.Repeat([]string{scenario.PoPBusiestHome, scenario.PoPBusiestTransit}, 4)),
		"redundant": redundantPoPs,
		"uplink":    []string{"0", "1"}[:1+random.IntN(2)],
		"provider":  world.ListProviders(),
		"replicas":  {"leader", "follower", "minority", "majority", "all"},
		"percent":   {"30", "100"},
	}}
}

// addRounds adds a fault for each index into faultTemplates, and sets the duration.
func (g generator) addRounds(result *scenario.Scenario, templateIndexes []int, roundSize int) error {
	result.Duration = firstRoundTime
	for round := range slices.Chunk(templateIndexes, roundSize) {
		for _, index := range round {
			event, err := g.drawEvent(faultTemplates[index], result.Duration)
			if err != nil {
				return err
			}
			result.Events = append(result.Events, event)
		}
		result.Duration += roundDuration
	}
	slices.SortStableFunc(result.Events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
	return nil
}

func (g generator) drawEvent(template string, roundStart time.Duration) (scenario.Event, error) {
	event, err := scenario.ParseEvent("{for: 1s, action: " + g.expandTemplate(template) + "}")
	event.At, event.For = roundStart+g.drawDuration(startWindow), longDuration
	if g.IntN(4) == 0 {
		event.For = shortDuration
	}
	event.For += g.drawDuration(durationJitter)
	return event, err
}

func (g generator) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(g.Int64N(int64(limit))).Truncate(10 * time.Millisecond)
}

func (g generator) expandTemplate(template string) string {
	return placeholderPattern.ReplaceAllStringFunc(template, func(placeholder string) string {
		name := strings.Trim(placeholder, "<>")
		alternatives, isNamed := g.choices[name]
		if !isNamed {
			alternatives = strings.Split(name, "|")
		}
		return alternatives[g.IntN(len(alternatives))]
	})
}
