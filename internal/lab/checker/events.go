package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"vasterline.dev/vasterline/internal/lab/evidence"
	"vasterline.dev/vasterline/internal/lab/report"
	"vasterline.dev/vasterline/internal/lab/scenario"
)

const (
	// worstFlowCount is the number of flows of each class that an event lists.
	worstFlowCount = 3
	// minListedStall is the shortest outage for which a flow that lost nothing is listed.
	minListedStall = 200 * time.Millisecond
)

var classNames = []string{scenario.ClassVoice, scenario.ClassTrading, scenario.ClassDefault, scenario.ClassBulk}

// eventWindow collects the flows that one event affected.
type eventWindow struct {
	// Interval lasts until the next event. It is empty when a later event has the same `at`.
	evidence.Interval
	outagesByClass     map[string][]report.FlowOutage
	disconnectedCounts map[string]int
}

func (c *checker) newEventWindows() (windows []*eventWindow) {
	events := c.Run.Timeline.Events
	for index, event := range events {
		interval := evidence.Interval{Start: event.Start, End: evidence.Forever}
		for otherIndex, other := range events {
			switch {
			case other.Scheduled > event.Scheduled:
				interval.End = min(interval.End, other.Start)
			case other.Scheduled == event.Scheduled && otherIndex > index:
				interval.End = -evidence.Forever
			case other.Scheduled == event.Scheduled:
				interval.Start = min(interval.Start, other.Start)
			}
		}
		interval.End = max(interval.Start, interval.End)
		windows = append(windows, &eventWindow{interval, map[string][]report.FlowOutage{}, map[string]int{}})
	}
	return windows
}

// addFlowToWindow measures the parts of the window in which the flow is judged.
func (c *checker) addFlowToWindow(window *eventWindow, flow *flow, deliveries *deliveries, gaps []evidence.Interval, judged intervalSet) {
	if window.Start == window.End || len(gaps) == 0 {
		return
	}
	lostCount := 0
	for part := range judged.iterateOverlaps(window.Interval) {
		lostCount += deliveries.countLost(part)
	}
	if lostCount < deliveries.countLost(window.Interval) {
		window.disconnectedCounts[flow.Class]++
	}

	// A flow that has just stopped can still lose its packets in flight, so the range is never empty.
	first := sort.Search(len(gaps)-1, func(index int) bool { return gaps[index].End > window.Start })
	end := max(sort.Search(len(gaps), func(index int) bool { return gaps[index].Start >= window.End }), 1)
	longestIndex, longest := first, evidence.Interval{Start: gaps[first].Start}
	for index := first; index < end; index++ {
		for part := range judged.iterateOverlaps(gaps[index]) {
			if part.End = min(part.End, window.End); part.End > window.Start && flow.measureOutage(part) > flow.measureOutage(longest) {
				longestIndex, longest = index, part
			}
		}
	}
	if lostCount == 0 && flow.measureOutage(longest) < minListedStall {
		return
	}
	outage := report.FlowOutage{
		Flow:         c.describeFlow(flow),
		StartSeconds: toSeconds(longest.Start),
		OutageMs:     toMilliseconds(flow.measureOutage(longest)),
		LostPackets:  lostCount,
		Recovered:    !hasOpenOutage(window, flow, judged, gaps[end-1], end > len(deliveries.inOrder)) && deliversAfter(flow, deliveries, window.Start),
	}
	c.describeDetour(&outage, flow, deliveries, longestIndex)
	window.outagesByClass[flow.Class] = append(window.outagesByClass[flow.Class], outage)
}

// hasOpenOutage reports whether lastGap, the last that starts in the window, holds an outage over the
// limit that is still open as the window ends, or that no delivery follows.
func hasOpenOutage(window *eventWindow, flow *flow, judged intervalSet, lastGap evidence.Interval, endsFlow bool) bool {
	for part := range judged.iterateOverlaps(lastGap) {
		if part.Overlaps(window.Interval) && (part.End > window.End || endsFlow) && flow.measureOutage(part) > maxOutage {
			return true
		}
	}
	return false
}

// deliversAfter is false if the flow sent packets after a time and lost them all.
func deliversAfter(flow *flow, deliveries *deliveries, at time.Duration) bool {
	sentAfter := deliveries.bySequence[flow.countSent(at):flow.sentCount]
	return len(sentAfter) == 0 || slices.ContainsFunc(sentAfter, func(packet *delivery) bool { return packet != nil })
}

// describeDetour sets the paths of the deliveries on both sides of a gap.
func (c *checker) describeDetour(outage *report.FlowOutage, flow *flow, deliveries *deliveries, gapIndex int) {
	outage.PathBefore, outage.PathAfter = "none", "none"
	if gapIndex > 0 {
		packet := deliveries.inOrder[gapIndex-1]
		if paths := c.appendPossiblePaths(nil, flow, packet.site, packet.Interval); len(paths) > 0 {
			outage.PathBefore = c.describePath(paths[0])
		}
	}
	if gapIndex < len(deliveries.inOrder) {
		packet := deliveries.inOrder[gapIndex]
		if paths := c.appendPossiblePaths(nil, flow, packet.site, packet.Interval); len(paths) > 0 {
			outage.PathAfter = c.describePath(paths[len(paths)-1])
			if delay, found := c.findPhase(packet.Start).findPropagationDelay(flow.Source, packet.site, paths[len(paths)-1:]); found {
				outage.RoundTripMs = toMilliseconds(2 * delay)
			}
		}
	}
}

func (c *checker) reportEvents(windows []*eventWindow) {
	c.report.Events = []report.Event{}
	installedAt := c.findInstallationTimes()
	for index, window := range windows {
		applied := c.Run.Timeline.Events[index]
		reaction := evidence.Interval{Start: window.Start, End: min(window.End, window.Start+settleTime, applied.End)}
		event := report.Event{
			Action: applied.Action, Description: applied.Description, AtSeconds: toSeconds(applied.Start),
			Classes: map[string]report.EventClass{}, WorstFlows: []report.FlowOutage{},
			NewEpochsMs: listNewEpochsMs(installedAt, reaction), Repair: c.measureRepair(installedAt, reaction),
			EnforcementMs:       c.measureEnforcement(window.Interval),
			WritesUnavailableMs: toMilliseconds(c.measureWriteUnavailability(window.Interval)),
		}
		if applied.End < c.Run.Duration {
			event.UndoSeconds = toSeconds(applied.End)
		}
		for _, class := range classNames {
			outages := window.outagesByClass[class]
			slices.SortStableFunc(outages, func(a, b report.FlowOutage) int { return cmp.Compare(b.OutageMs, a.OutageMs) })
			event.Classes[class] = summarizeOutages(outages, window.disconnectedCounts[class])
			event.WorstFlows = append(event.WorstFlows, outages[:min(len(outages), worstFlowCount)]...)
		}
		c.report.Events = append(c.report.Events, event)
	}
}

func summarizeOutages(outages []report.FlowOutage, disconnectedCount int) report.EventClass {
	summary := report.EventClass{DisconnectedFlows: disconnectedCount}
	var durationsMs, stallsMs []float64
	for _, outage := range outages {
		if outage.LostPackets == 0 {
			stallsMs = append(stallsMs, outage.OutageMs)
			continue
		}
		summary.AffectedFlows++
		summary.LostPackets += outage.LostPackets
		if !outage.Recovered {
			summary.UnrecoveredFlows++
		}
		summary.MaxOutageLessRoundTripMs = max(summary.MaxOutageLessRoundTripMs, outage.OutageMs-outage.RoundTripMs)
		durationsMs = append(durationsMs, outage.OutageMs)
	}
	summary.OutageMs, summary.StallMs, summary.StalledFlows = summarizeValues(durationsMs), summarizeValues(stallsMs), len(stallsMs)
	return summary
}
