package main

import (
	"math"
	"slices"
	"time"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
)

const (
	maxStretch, maxUtilization = 1.1, 0.85
	// A route within stretchToleranceMicroseconds of the best one has no stretch.
	stretchToleranceMicroseconds = 1000
	anyProvider                  = 15
)

func (c *checker) checkHops() {
	hopsByPacket, comparedCount := map[string][]hop{}, 0
	for _, h := range c.Hops {
		isListed := map[uint16]bool{}
		for _, segment := range h.Segments {
			isListed[segment>>4] = true
		}
		others := hopsByPacket[h.Packet]
		switch {
		case len(isListed) < len(h.Segments) || slices.ContainsFunc(others, func(other hop) bool { return other.Receiver == h.Receiver }):
			c.addViolation("loop", "%+v, also captured as %+v", h, others)
		case h.Index < 1 || h.Index >= len(h.Segments) || int(h.Segments[h.Index]>>4) != h.Receiver:
			c.addViolation("off_route", "%+v", h)
		case len(others) > 0 && (others[0].Epoch != h.Epoch || !slices.Equal(others[0].Segments, h.Segments)):
			c.addViolation("mixed_epoch", "%+v, also captured as %+v", h, others)
		}
		hopsByPacket[h.Packet], comparedCount = append(others, h), comparedCount+min(1, len(others))
	}
	if len(c.Hops) == 0 {
		c.addViolation("incomplete", "no route header was captured")
	}
	c.printLine("%d route headers, %d compared with another hop of their packet", len(c.Hops), comparedCount)
}

// getDelay returns the least measured delay in microseconds between two indexes of paths.Pops. The
// matrices are in the order of the provider IDs.
func getDelay(paths *vasterlinev1.ListPathsResponse, from, to, provider int) float64 {
	delay, index := math.Inf(1), from*len(paths.Pops)+to
	for id, matrix := range paths.Matrices {
		if (id == provider || provider == anyProvider) && matrix.States[index] == uint32(vasterlinev1.LinkState_LINK_STATE_UP) {
			delay = min(delay, float64(matrix.DelaysUs[index]))
		}
	}
	return delay
}

// computeBestDelays runs Floyd-Warshall.
func computeBestDelays(paths *vasterlinev1.ListPathsResponse) [][]float64 {
	best := make([][]float64, len(paths.Pops))
	for from := range best {
		for to := range best {
			best[from] = append(best[from], getDelay(paths, from, to, anyProvider))
		}
	}
	for via := range best {
		for from := range best {
			for to := range best {
				best[from][to] = min(best[from][to], best[from][via]+best[via][to])
			}
		}
	}
	return best
}

// checkStretch judges the routes of the run's last seconds. It assumes that the best route has spare capacity.
func (c *checker) checkStretch() {
	if c.Network == nil || c.Network.Paths == nil {
		c.addViolation("incomplete", "the measured paths were not recorded")
		return
	}
	paths, worst, judgedCount := c.Network.Paths, 1.0, 0
	best := computeBestDelays(paths)
	getIndex := func(segment uint16) int { return slices.Index(paths.Pops, c.Network.PoPNames[int(segment>>4)]) }
	for _, h := range c.Hops {
		if !h.IsLowLatency || h.Index != 1 || h.Time < c.Network.Time-maxGap || !c.isStable(h.Time) {
			continue
		}
		delay, bestDelay := 0.0, best[getIndex(h.Segments[0])][getIndex(h.Segments[len(h.Segments)-1])]
		for index, segment := range h.Segments[1:] {
			delay += getDelay(paths, getIndex(h.Segments[index]), getIndex(segment), int(segment&15))
		}
		if judgedCount++; delay > bestDelay+stretchToleranceMicroseconds {
			if worst = max(worst, delay/bestDelay); delay > maxStretch*bestDelay {
				c.addViolation("stretch", "%+v takes %.0f µs, the best route %.0f µs", h, delay, bestDelay)
			}
		}
	}
	if judgedCount == 0 {
		c.addViolation("incomplete", "no low-latency packet was captured in a stable part of the last %v", maxGap)
	}
	c.printLine("highest stretch of %d packets: %.3f", judgedCount, worst)
}

func (c *checker) checkUtilization() {
	highest := 0.0
	for _, l := range c.Loads {
		if utilization := float64(l.Bytes) * 8e-6 / c.Plan.PathCapacityMbps; c.isStable(time.Duration(l.Second) * time.Second) {
			if highest = max(highest, utilization); utilization > maxUtilization {
				c.addViolation("utilization", "%+v is %.3f of the capacity", l, utilization)
			}
		}
	}
	c.printLine("highest stable utilization of a path with bulk traffic: %.3f", highest)
}
