package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// summaryViolationCount is the number of violations of each promise that the summary shows.
const summaryViolationCount = 3

// table is rendered by both the summary and the HTML report. The first row is the header.
type table [][]string

// addRow appends a row whose cells are separated by tabs in format.
func (t *table) addRow(format string, arguments ...any) {
	*t = append(*t, strings.Split(fmt.Sprintf(format, arguments...), "\t"))
}

// WriteSummary writes the main figures, and each promise with its measured value, for a terminal.
func (r *Report) WriteSummary(writer io.Writer) error {
	output := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintf(output, "\n%s: %s\n", r.Scenario, r.describeScale())
	for _, rows := range []table{r.buildEventTable(), r.buildStableTable(), r.buildExemptionTable(), r.buildPromiseTable()} {
		if len(rows) == 1 {
			continue
		}
		fmt.Fprintln(output)
		for _, row := range rows {
			fmt.Fprintln(output, strings.Join(row, "\t"))
		}
	}
	shownCounts := map[Promise]int{}
	for _, violation := range r.Violations {
		if shownCounts[violation.Promise]++; shownCounts[violation.Promise] > summaryViolationCount {
			continue
		}
		fmt.Fprintf(output, "\n%s, violation %d of %d, at %.2f s: %s\n", violation.Promise,
			shownCounts[violation.Promise], r.ViolationCounts[violation.Promise], violation.TimeSeconds, violation.Message)
		if violation.Flow != "" {
			fmt.Fprintf(output, "  %s\n", violation.Flow)
		}
	}
	fmt.Fprintf(output, "\n%s\n", r.describeResult())
	return output.Flush()
}

func (r *Report) describeScale() string {
	return fmt.Sprintf("%d PoPs with %d members, %d paths, %d sites with %d uplinks, %d controllers, %d flows, %g s",
		r.Scale.PoPs, r.Scale.Members, r.Scale.Paths, r.Scale.Sites, r.Scale.Uplinks, r.Scale.Controllers, r.Scale.Flows, r.DurationSeconds)
}

func (r *Report) describeResult() string {
	result := map[int]string{
		ExitPassed:  "PASS: every tested promise held.",
		ExitBroken:  "FAIL: a promise was broken.",
		ExitInvalid: "INVALID: no promise was broken, but this is not a pass.",
	}[r.ExitCode()]
	if r.Lab.MayHaveStarvedNodes {
		result += fmt.Sprintf(" The host may be the cause: steal time was %.0f%% of the lab's cores, and other programs used %.0f%%. Repeat the run on idle cores.",
			r.Lab.StealPercent, r.Lab.OtherProgramsPercent)
	}
	if r.Valid {
		return result
	}
	return result + fmt.Sprintf(" The lab itself fell behind: p99 lateness was %.1f ms in the emulator and %.1f ms in the generator "+
		"(limit 5 ms), and the emulator's sockets dropped %.3f%% (limit 0.01%%). Free some cores or run a smaller scenario.",
		r.Lab.EmulatorLatenessP99Ms, r.Lab.GeneratorLatenessP99Ms, r.Lab.EmulatorDropPercent)
}

func (r *Report) buildEventTable() table {
	rows := table{{"Time", "Event", "Class", "Affected flows", "Lost packets", "Outage p50", "p99", "max"}}
	for _, event := range r.Events {
		heading := fmt.Sprintf("%.1f s\t%s", event.AtSeconds, event.Description)
		rowCount := len(rows)
		for _, name := range slices.Sorted(maps.Keys(event.Classes)) {
			addClassRow := func(flowCount int, lost any, outageMs Distribution) {
				if flowCount > 0 {
					rows.addRow("%s\t%s\t%d\t%v\t%.0f ms\t%.0f ms\t%.0f ms", heading, name, flowCount, lost, outageMs.P50, outageMs.P99, outageMs.Max)
					heading = "\t"
				}
			}
			class := event.Classes[name]
			addClassRow(class.AffectedFlows, class.LostPackets, class.OutageMs)
			addClassRow(class.StalledFlows, "0 (delayed)", class.StallMs)
		}
		if len(rows) == rowCount {
			rows.addRow("%s\tall\t0\t0\t-\t-\t-", heading)
		}
	}
	return rows
}

func (r *Report) buildStableTable() table {
	rows := table{{"While stable", "Packets", "Loss", "Avoidable", "Reordered", "Added delay p50", "p99"}}
	for _, name := range slices.Sorted(maps.Keys(r.Stable.Classes)) {
		if class := r.Stable.Classes[name]; class.Sent > 0 {
			rows.addRow("%s\t%d\t%.3f%%\t%.3f%%\t%.3f%%\t%.1f ms\t%.1f ms",
				name, class.Sent, class.LossPercent, class.AvoidableLossPercent, class.ReorderedPercent, class.AddedDelayMs.P50, class.AddedDelayMs.P99)
		}
	}
	return rows
}

// notTestedReasons says what a scenario lacks when a promise is not tested.
var notTestedReasons = map[Promise]string{
	DurableConfig:      "the scenario has no config_load with writes",
	LoopFree:           "no packet crossed the backbone",
	SingleEpoch:        "no packet crossed the backbone",
	NoMisdelivery:      "no packet was delivered",
	Recovery:           "the scenario has no event under traffic",
	HeadlessForwarding: "no PoP with traffic was cut off from a controller majority",
	LatencyStretch:     "no voice or trading flow crossed the backbone while stable",
	BulkUtilization:    "no bulk crossed the backbone while stable",
}

func (r *Report) buildPromiseTable() table {
	var avoidableLossPercent float64
	for _, class := range r.Stable.Classes {
		avoidableLossPercent = max(avoidableLossPercent, class.AvoidableLossPercent)
	}
	measurements := map[Promise]string{
		DurableConfig: fmt.Sprintf("%d of %d acknowledged writes lost, %d reads, linearizable: %t",
			r.Config.Lost, r.Config.Acknowledged, r.Config.Reads, r.Config.Linearizable),
		LoopFree:    fmt.Sprintf("%d of %d routed packets looped", r.Packets.Looped, r.Packets.Routed),
		SingleEpoch: fmt.Sprintf("%d of %d routed packets off their epoch's list", r.Packets.MixedEpoch, r.Packets.Routed),
		NoMisdelivery: fmt.Sprintf("%d misdelivered, %d corrupted, %d duplicated, %d delivered",
			r.Packets.Misdelivered, r.Packets.Corrupted, r.Packets.Duplicated, r.Packets.Delivered),
		Recovery: fmt.Sprintf("longest outage %.0f ms (limit 3000), avoidable loss %.2f%% (limit 1%%)", r.Outages.MaxMs, avoidableLossPercent),
		HeadlessForwarding: fmt.Sprintf("longest outage %.0f ms in %.0f s without a controller, %d writes refused",
			r.Outages.MaxHeadlessMs, r.Outages.HeadlessSeconds, r.Config.Refused),
		LatencyStretch: fmt.Sprintf("at most %.3f times the best path's delay (limit 1.1)", r.LatencyStretch.Max),
		BulkUtilization: fmt.Sprintf("fullest link at %.1f%% (limit 85%%), %.1f of %.1f Mbit/s delivered",
			100*r.Bulk.MaxLinkUtilization, r.Bulk.DeliveredMbps, r.Bulk.OfferedMbps),
	}
	rows := table{{"Promise", "Verdict", "Measured"}}
	for _, promise := range Promises {
		if r.Promises[promise] == NotTested {
			measurements[promise] = notTestedReasons[promise]
		}
		rows.addRow("%s\t%s\t%s", promise, r.Promises[promise], measurements[promise])
	}
	return rows
}
