package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

const (
	keyTransit          = "transit_packets_per_cpu_second"
	keyChain            = "chain_packets_per_cpu_second"
	keyTCP              = "tcp_throughput" // Mbit/s
	keyTCPCPU           = "tcp_cpu_percent"
	keyTransitNoOffload = "transit_packets_per_cpu_second_no_offload"
	keyRate             = "packets_per_second"
	keyReordered        = "reordered_packets_per_million"
	keyIdleRoundTrip    = "idle_round_trip_us"
	keyLoadedRoundTrip  = "half_load_round_trip_p99_us"
)

var (
	higherIsBetterKeys = []string{keyTransit, keyChain, keyTCP, keyTransitNoOffload, keyRate}
	lowerIsBetterKeys  = []string{keyTCPCPU, keyIdleRoundTrip, keyLoadedRoundTrip, keyReordered}
)

type systemResult struct {
	Version string `json:"version"`
	// Runs has every run's value of each figure.
	Runs map[string][]float64 `json:"runs"`
}

func (r *systemResult) addRun(figures map[string]float64) {
	for key, value := range figures {
		r.Runs[key] = append(r.Runs[key], math.Round(value))
	}
}

// results is keyed by system name.
type results map[string]*systemResult

// computeQuantile uses the nearest rank.
func computeQuantile(values []float64, fraction float64) float64 {
	return slices.Sorted(slices.Values(values))[int(math.Ceil(fraction*float64(len(values))))-1]
}

// computeRatio divides Vasterline's median of a figure by the better peer's median.
func (r results) computeRatio(key string) (ratio float64, ok bool) {
	var own, peers []float64
	for name, result := range r {
		if values := result.Runs[key]; name == vasterlineName {
			own = values
		} else if len(values) > 0 {
			peers = append(peers, computeQuantile(values, 0.5))
		}
	}
	if len(own) == 0 || len(peers) == 0 {
		return 0, false
	}
	best := slices.Max(peers)
	if slices.Contains(lowerIsBetterKeys, key) {
		best = slices.Min(peers)
	}
	return math.Round(100*computeQuantile(own, 0.5)/best) / 100, best > 0
}

// writeReport writes a table, and then one line of JSON with the ratios and every run.
func (r results) writeReport(output io.Writer) error {
	names := slices.Sorted(maps.Keys(r))
	summary := map[string]any{"systems": r}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "median (min to max)\t%s\tratio to better peer\n", strings.Join(names, "\t"))
	for _, key := range slices.Concat(higherIsBetterKeys, lowerIsBetterKeys) {
		fmt.Fprint(table, key, "\t")
		for _, name := range names {
			if values := r[name].Runs[key]; len(values) > 0 {
				fmt.Fprintf(table, "%.0f (%.0f to %.0f)", computeQuantile(values, 0.5), slices.Min(values), slices.Max(values))
			}
			fmt.Fprint(table, "\t")
		}
		if ratio, ok := r.computeRatio(key); ok {
			summary[key] = ratio
			fmt.Fprintf(table, "%.2f", ratio)
		}
		fmt.Fprintln(table)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	return json.NewEncoder(output).Encode(summary)
}
