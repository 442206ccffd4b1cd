package checker

import (
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/lab/evidence"
	"vasterline.dev/vasterline/internal/lab/report"
	"vasterline.dev/vasterline/internal/wire"
)

const (
	maxStretch = 1.1
	// A path within delayTolerance of the best has stretch 1.
	delayTolerance = time.Millisecond
	// A flow must not stay on a path that loses minLossyLoss or more.
	minLossyLoss = 0.02
	// listedPathCount bounds PathChanges.WorstPaths.
	listedPathCount = 20
)

// stretchTotals holds one sample per flow and window, and the flows that broke each rule.
type stretchTotals struct {
	samples                      []float64
	stretched, lossy, offPrimary flowSet
}

type flowSet map[*flow]bool

// addFlow reports whether the flow is new in the set.
func (s flowSet) addFlow(flow *flow) bool {
	isNew := !s[flow]
	s[flow] = true
	return isNew
}

func (c *checker) checkStretch() {
	flows := slices.DeleteFunc(slices.Clone(c.flows), func(flow *flow) bool { return !flow.isLowLatency() })
	totals := &stretchTotals{stretched: flowSet{}, lossy: flowSet{}, offPrimary: flowSet{}}
	var finder *routeFinder
	for second := range int(c.Run.Duration / time.Second) {
		phase := c.findStablePhase(second)
		if phase == nil || len(flows) == 0 {
			continue
		}
		if finder == nil || finder.phase != phase {
			finder = c.newRouteFinder(phase)
		}
		finder.setWindow(toInterval(second), flows)
		for _, flow := range flows {
			if !flow.localSeconds[second] || len(findSpans(flow.spans[0], finder.window)) > 0 { // Otherwise the faster copy crossed no path.
				c.checkFlowStretch(totals, finder, flow)
			}
			c.checkPrimaryPoPs(totals, finder, flow, second)
		}
	}
	c.markTested(report.LatencyStretch, len(totals.samples) > 0)
	c.report.LatencyStretch = report.Stretch{
		Distribution:  summarizeValues(totals.samples),
		OnLossyPath:   len(totals.lossy),
		OffPrimaryPoP: len(totals.offPrimary),
		Samples:       len(totals.samples),
	}
}

// comparison is a path that packets took, and the best one between the same PoPs.
type comparison struct {
	taken, best route
}

func (c comparison) computeStretch() float64 {
	if c.taken.delay <= c.best.delay+delayTolerance {
		return 1
	}
	return float64(c.taken.delay) / float64(max(c.best.delay, time.Microsecond))
}

// compareCopy returns the slowest and the lossiest path of one copy in the finder's window.
func (c *checker) compareCopy(finder *routeFinder, flow *flow, spans []evidence.PathSpan) (slowest, lossiest comparison, found bool) {
	spans = findSpans(spans, finder.window)
	for index, span := range spans {
		if !finder.phase.pops[getIngress(span.Path)].hasMajority || index > 0 && c.isRepairedInFlight(spans[index-1].Path, span) {
			continue
		}
		best, exists := finder.findBestRoute(flow, span.Path)
		if !exists {
			continue
		}
		current := comparison{finder.phase.measurePath(span.Path), best}
		if !found || current.computeStretch() > slowest.computeStretch() {
			slowest = current
		}
		if !found || current.taken.loss > lossiest.taken.loss {
			lossiest = current
		}
		found = true
	}
	return slowest, lossiest, found
}

// isRepairedInFlight reports whether span differs from the previous path only in the providers of
// hops that its first packet reached after the stable period had ended.
func (c *checker) isRepairedInFlight(previous wire.SegmentList, span evidence.PathSpan) bool {
	var shared wire.SegmentList
	for index := 0; index < previous.Len() && previous[index] == span.Path[index]; index++ {
		shared[index] = previous[index]
	}
	return shared.Len() > 1 && previous.RemoveProviders() == span.Path.RemoveProviders() &&
		c.isStable(evidence.Interval{Start: span.First, End: span.First + 1}) &&
		!c.isStable(evidence.Interval{Start: span.First, End: span.First + c.findPhase(span.First).measurePath(shared).delay})
}

func (c *checker) checkFlowStretch(totals *stretchTotals, finder *routeFinder, flow *flow) {
	slowest, lossiest, found := c.compareCopy(finder, flow, flow.spans[0])
	if other, otherLossiest, isOtherFound := c.compareCopy(finder, flow, flow.spans[1]); isOtherFound && (!found || other.taken.delay < slowest.taken.delay) {
		slowest, lossiest, found = other, otherLossiest, true
	}
	if !found {
		return
	}
	stretch := slowest.computeStretch()
	totals.samples = append(totals.samples, stretch)
	if stretch > maxStretch && totals.stretched.addFlow(flow) {
		c.addViolation(report.LatencyStretch, finder.window.Start, flow, "stretch %.3f: took %s (%.1f ms), best is %s (%.1f ms)", stretch,
			c.describePath(slowest.taken.path), toMilliseconds(slowest.taken.delay), c.describePath(slowest.best.path), toMilliseconds(slowest.best.delay))
	}
	if lossiest.taken.loss >= minLossyLoss && totals.lossy.addFlow(flow) {
		c.addViolation(report.LatencyStretch, finder.window.Start, flow, "took %s, which loses %.1f%%, while %s loses %.1f%%",
			c.describePath(lossiest.taken.path), 100*lossiest.taken.loss, c.describePath(lossiest.best.path), 100*lossiest.best.loss)
	}
}

// checkPrimaryPoPs keeps a flow from passing with a perfect path between the wrong PoPs.
func (c *checker) checkPrimaryPoPs(totals *stretchTotals, finder *routeFinder, flow *flow, second int) {
	at := finder.phase.Start
	change, _, isRequired := flow.findChanges(at)
	if !isRequired {
		return
	}
	destination := change.receiver
	sourcePrimary, destinationPrimary := c.findSitePoPs(flow.Source, at)[0], c.findSitePoPs(destination, at)[0]
	isAllowed := func(path wire.SegmentList) bool {
		ingress, egress := getIngress(path), getEgress(path)
		return !finder.phase.pops[ingress].hasMajority ||
			(ingress == sourcePrimary || !c.isPrimaryUsable(finder, flow.Source, sourcePrimary, egress)) &&
				(egress == destinationPrimary || !c.isPrimaryUsable(finder, destination, destinationPrimary, ingress))
	}
	var paths []wire.SegmentList
	for _, span := range findSpans(flow.spans[0], finder.window) {
		paths = append(paths, span.Path)
	}
	// No route header shows which shared PoP delivered a packet locally, so any allowed one counts.
	if flow.localSeconds[second] {
		if localPaths := c.listLocalPaths(flow.Source, destination, at); !slices.ContainsFunc(localPaths, isAllowed) {
			paths = append(paths, localPaths...)
		}
	}
	for _, path := range paths {
		if !isAllowed(path) && totals.offPrimary.addFlow(flow) {
			c.addViolation(report.LatencyStretch, finder.window.Start, flow, "took %s and so avoided a healthy primary PoP (the primaries are %s and %s)",
				c.describePath(path), c.describePoP(sourcePrimary), c.describePoP(destinationPrimary))
		}
	}
}

// isPrimaryUsable reports whether a site must use its primary PoP for traffic with remotePoP.
func (c *checker) isPrimaryUsable(finder *routeFinder, site, primary, remotePoP int) bool {
	isWorking := func(phase *phase) bool { return phase.hasHealthyAccess(site, primary) && phase.hasBackbone(primary) }
	return !finder.phase.pops[primary].isDrained && isWorking(finder.phase) && !c.hasFailedTwice(finder.phase.Start, isWorking) &&
		len(finder.findRoutes(primary)[remotePoP]) > 0 && len(finder.findRoutes(remotePoP)[primary]) > 0
}

// hasBackbone reports whether a PoP is up and exchanges traffic with another one without loss.
func (p *phase) hasBackbone(pop int) bool {
	for peer := range p.pops {
		if peer != pop && max(p.leastLoss[pop][peer], p.leastLoss[peer][pop]) < maxHealthyLoss {
			return true
		}
	}
	return false
}

func (c *checker) countPathChanges() {
	changes := &c.report.PathChanges
	var worstCounts [2]int
	for _, flow := range c.flows {
		if !flow.isLowLatency() {
			continue
		}
		for _, spans := range flow.spans {
			spans = slices.CompactFunc(slices.Clone(spans), func(a, b evidence.PathSpan) bool { return a.Path == b.Path })
			changeCount, stableCount := max(len(spans)-1, 0), 0
			for _, span := range spans[len(spans)-changeCount:] {
				// A transit PoP can change the provider of a packet that entered before an event.
				if c.isStable(evidence.Interval{Start: span.First, End: span.First + c.findPhase(span.First).measurePath(span.Path).delay}) {
					stableCount++
				}
			}
			changes.MaxPerFlow, changes.MaxPerFlowWhileStable = max(changes.MaxPerFlow, changeCount), max(changes.MaxPerFlowWhileStable, stableCount)
			if counts := [2]int{stableCount, changeCount}; slices.Compare(counts[:], worstCounts[:]) > 0 {
				worstCounts = counts
				changes.WorstFlow, changes.WorstPaths = c.describeFlow(flow), c.describeSpans(spans[:min(len(spans), listedPathCount)])
			}
		}
	}
}
