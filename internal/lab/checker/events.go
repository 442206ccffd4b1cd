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

func (c *checker) addFlowToWindow(window *eventWindow, flow *flow, deliveries *deliveries, gaps []evidence.Interval, conditions []flowCondition) {
	first := sort.Search(len(gaps), func(index int) bool { return gaps[index].End > window.Start })
	end := sort.Search(len(gaps), func(index int) bool { return gaps[index].Start >= window.End })
	if window.Start == window.End || len(gaps) == 0 {
		return
	}
	// A flow that has just stopped can still lose its packets in flight.
	first, end = min(first, len(gaps)-1), max(end, 1)
	measureGap := func(index int) time.Duration {
		return max(min(gaps[index].End, window.End)-gaps[index].Start-flow.Interval, 0)
	}
	longest := first
	for index := first; index < end; index++ {
		if measureGap(index) > measureGap(longest) {
			longest = index
		}
	}
	lostBefore, _ := slices.BinarySearch(deliveries.lossTimes, window.Start)
	lostByEnd, _ := slices.BinarySearch(deliveries.lossTimes, window.End)
	if lostByEnd == lostBefore && measureGap(longest) < minListedStall {
		return
	}
	for _, condition := range conditions[c.findPhaseIndex(gaps[first].Start) : c.findPhaseIndex(max(window.End-1, gaps[first].Start))+1] {
		if !condition.isConnected() {
			window.disconnectedCounts[flow.Class]++
			return
		}
	}

	outage := report.FlowOutage{
		Flow:         c.describeFlow(flow),
		StartSeconds: toSeconds(gaps[longest].Start),
		OutageMs:     toMilliseconds(measureGap(longest)),
		LostPackets:  lostByEnd - lostBefore,
		Recovered:    hasRecovered(window, flow, deliveries, gaps, end-1),
	}
	c.describeDetour(&outage, flow, deliveries, longest)
	window.outagesByClass[flow.Class] = append(window.outagesByClass[flow.Class], outage)
}

// hasRecovered is false when an outage over the limit is still open as the window or the flow
// ends, or when nothing that the flow sent after the event was delivered.
func hasRecovered(window *eventWindow, flow *flow, deliveries *deliveries, gaps []evidence.Interval, lastGapIndex int) bool {
	gap := gaps[lastGapIndex]
	isOpen := gap.End > window.End || lastGapIndex == len(deliveries.inOrder)
	if isOpen && gap.End-gap.Start-flow.Interval > maxOutage {
		return false
	}
	sentAfter := deliveries.bySequence[flow.countSent(window.Start):flow.sentCount]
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
