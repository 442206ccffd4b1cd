package main

import (
	"cmp"
	"slices"
	"time"
)

// maxSpreadDelay is the promised time until a change is in force.
const maxSpreadDelay = 2 * time.Second

type eventClass struct {
	eventIndex int
	class      string
}

type deliveryStatistics struct {
	gaps       map[eventClass][]time.Duration // the longest of each flow
	lostCounts map[eventClass]int
}

func (c *checker) checkDelivery() {
	flows := c.Plan.Flows
	arrivals := make([][]arrival, len(flows))
	for _, a := range c.Arrivals {
		switch {
		case a.Flow == corruptFlow:
			c.addViolation("corrupted", "%+v", a)
		case !c.isAllowed(a):
			c.addViolation("misdelivered", "%+v of %+v", a, flows[a.Flow])
		default:
			arrivals[a.Flow] = append(arrivals[a.Flow], a)
		}
	}
	if len(c.Senders) != len(flows) {
		c.addViolation("incomplete", "%d of %d flows were sent to the end", len(c.Senders), len(flows))
	}
	statistics, sentCount := deliveryStatistics{map[eventClass][]time.Duration{}, map[eventClass]int{}}, 0
	for _, s := range c.Senders {
		slices.SortStableFunc(arrivals[s.Flow], func(a, b arrival) int { return cmp.Compare(a.First, b.First) })
		c.checkSequences(s, arrivals[s.Flow], statistics)
		c.checkGaps(s, arrivals[s.Flow], statistics)
		sentCount += s.Count
	}
	c.printLine("%d packets in %d flows", sentCount, len(flows))
	for index, e := range c.events {
		for _, class := range []string{"voice", "trading", "default", "bulk", "tcp"} {
			key := eventClass{index, class}
			if gaps := slices.Sorted(slices.Values(statistics.gaps[key])); len(gaps) > 0 {
				c.printLine("%-28s %-8s lost %6d, flows with a gap %4d, gap p50/p99/max %d/%d/%d ms", e.Name, class, statistics.lostCounts[key],
					len(gaps), gaps[len(gaps)/2].Milliseconds(), gaps[len(gaps)*99/100].Milliseconds(), gaps[len(gaps)-1].Milliseconds())
			} else if lostCount := statistics.lostCounts[key]; lostCount > 0 {
				c.printLine("%-28s %-8s lost %6d", e.Name, class, lostCount)
			}
		}
	}
}

func (c *checker) isAllowed(a arrival) bool {
	f := c.Plan.Flows[a.Flow]
	isOwner := a.Site == f.Destination
	for _, e := range c.events {
		if e.DeniedSite == a.Site && (a.Last-maxSpreadDelay).Seconds() > e.At && a.First.Seconds() < e.Until {
			return false
		}
		// Injecting a fault on several hosts takes up to a second.
		isOwner = isOwner || a.Site == f.Backup && e.FailedSite == f.Destination && e.covers(a.First, -time.Second, settleTime) && e.covers(a.Last, -time.Second, settleTime)
	}
	return isOwner
}

func (c *checker) checkSequences(s sender, arrivals []arrival, statistics deliveryStatistics) {
	f, copyCounts := c.Plan.Flows[s.Flow], make([]int, s.Count)
	for _, a := range arrivals {
		if a.Sequence+a.Count > s.Count {
			c.addViolation("corrupted", "%+v exceeds the %d packets sent", a, s.Count)
			continue
		}
		for offset := range a.Count {
			copyCounts[a.Sequence+offset]++
		}
	}
	for sequence, copyCount := range copyCounts {
		switch {
		case copyCount > 1:
			c.addViolation("duplicated", "packet %d of %+v", sequence, f)
		case copyCount == 0 && f.Class == "tcp":
			c.addViolation("broken_stream", "%+v ends at message %d of %d", f, sequence, s.Count)
			return
		case copyCount == 0:
			// A fault also loses packets that were sent shortly before it.
			sendTime := time.Duration(sequence) * f.getInterval()
			eventIndex := c.findEvent(sendTime + time.Second/2)
			statistics.lostCounts[eventClass{eventIndex, f.Class}]++
			if c.events[eventIndex].NoLoss {
				c.addViolation("lost_packet", "%+v at %v, during %s", f, sendTime, c.events[eventIndex].Name)
			}
		}
	}
}

func (c *checker) checkGaps(s sender, arrivals []arrival, statistics deliveryStatistics) {
	f, longestGaps := c.Plan.Flows[s.Flow], map[eventClass]time.Duration{}
	var previous time.Duration
	for _, a := range append(arrivals, arrival{First: time.Duration(s.Count) * f.getInterval()}) {
		gap := a.First - previous - f.getInterval()
		isDenied := slices.ContainsFunc(c.events, func(e event) bool {
			return e.DeniedSite == f.Destination && e.covers(previous, -f.getInterval(), 0) && e.covers(a.First, 0, maxGap)
		})
		// TCP's retransmission backoff extends a gap beyond the outage.
		if gap > maxGap && f.Class != "tcp" && !isDenied {
			c.addViolation("slow_recovery", "%+v delivered nothing from %v to %v", f, previous, a.First)
		}
		if key := (eventClass{c.findEvent(min(a.First, previous+time.Second)), f.Class}); gap > longestGaps[key] && previous > 0 {
			longestGaps[key] = gap
		}
		previous = a.Last
	}
	for key, gap := range longestGaps {
		statistics.gaps[key] = append(statistics.gaps[key], gap)
	}
}
