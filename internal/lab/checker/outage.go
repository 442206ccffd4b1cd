package checker

import (
	"math"
	"time"

	"vasterline.dev/vasterline/internal/lab/evidence"
	"vasterline.dev/vasterline/internal/lab/report"
)

const (
	maxOutage = 3 * time.Second
	// An outage is attributed to unavoidable random loss if that is at least this likely to cause it.
	minChanceProbability = 1e-6
)

// findGaps returns the times between consecutive deliveries. A gap also leads from the start of
// the flow to its first delivery, and from its last delivery to its end.
func findGaps(flow *flow, deliveries *deliveries) []evidence.Interval {
	gaps := make([]evidence.Interval, 0, len(deliveries.inOrder)+1)
	previous := flow.DueTime(-1)
	if len(deliveries.inOrder) > 0 && deliveries.inOrder[0].End-deliveries.inOrder[0].Start < maxOutage {
		// The first packet's time in flight is not an outage.
		previous += deliveries.inOrder[0].End - deliveries.inOrder[0].Start
	}
	for _, packet := range deliveries.inOrder {
		gaps, previous = append(gaps, evidence.Interval{Start: previous, End: packet.End}), packet.End
	}
	if end := flow.DueTime(flow.sentCount); previous < end {
		gaps = append(gaps, evidence.Interval{Start: previous, End: end})
	}
	return gaps
}

// checkOutages judges every gap of a flow in the whole run, whichever events it spans, and even if
// its packets were only delayed.
func (c *checker) checkOutages(flow *flow, gaps []evidence.Interval, judged intervalSet, conditions []flowCondition) {
	for index, phase := range c.phases {
		c.markTested(report.HeadlessForwarding, conditions[index].isHeadless && flow.countSent(phase.Start) < flow.countSent(phase.End))
	}
	for _, gap := range gaps {
		for part := range judged.iterateOverlaps(gap) {
			c.checkOutage(flow, part, conditions)
		}
	}
}

func (f *flow) measureOutage(gap evidence.Interval) time.Duration {
	return max(gap.End-gap.Start-f.Interval, 0)
}

func (c *checker) checkOutage(flow *flow, gap evidence.Interval, conditions []flowCondition) {
	outage, longest := flow.measureOutage(gap), &c.report.Outages
	if outage == 0 {
		return
	}
	lossiest, isHeadless := c.findPhaseIndex(gap.Start), false
	for index := lossiest; index < len(c.phases) && c.phases[index].Start < gap.End; index++ {
		isHeadless = isHeadless || conditions[index].isHeadless
		if conditions[index].leastLoss > conditions[lossiest].leastLoss {
			lossiest = index
		}
	}
	longest.MaxMs = max(longest.MaxMs, toMilliseconds(outage))
	if isHeadless {
		longest.MaxHeadlessMs = max(longest.MaxHeadlessMs, toMilliseconds(outage))
	}
	if outage <= maxOutage {
		return
	}
	if math.Pow(conditions[lossiest].leastLoss, float64(outage)/float64(flow.Interval)) >= minChanceProbability {
		// The loss of one phase does not explain an outage that is too long without that phase.
		excluded := c.getOpenInterval(lossiest).Intersect(gap)
		c.checkOutage(flow, evidence.Interval{Start: gap.Start, End: excluded.Start}, conditions)
		c.checkOutage(flow, evidence.Interval{Start: excluded.End, End: gap.End}, conditions)
		return
	}
	promises := []report.Promise{report.Recovery}
	if isHeadless {
		promises = append(promises, report.HeadlessForwarding)
	}
	for _, promise := range promises {
		c.addViolation(promise, gap.Start, flow, "outage of %.0f ms, until %.3f s, with underlay connectivity; last path: %s",
			toMilliseconds(outage), gap.End.Seconds(), c.describePath(flow.findLastPath(gap.Start)))
	}
}
