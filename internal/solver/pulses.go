package solver

import (
	"math"

	"vasterline.dev/vasterline/internal/route"
)

// pulseLoad is what the pulses on one link can add to its planned load.
type pulseLoad struct {
	routeCount int
	excessBps  float64
}

// getPulseExcess assumes that a whole pulse takes the route of a.
func (p *placement) getPulseExcess(a *allocation) float64 { return max(p.pulseBps-a.rateBps, 0) }

// addPulseLoads registers the routes of p for a share of their links' spare capacity.
func (s *solution) addPulseLoads(p *placement) {
	for index := range p.allocations {
		a := &p.allocations[index]
		for _, list := range [...]*hopList{&a.list, &a.secondCopy} {
			s.visitLinks(list, func(link int) {
				s.pulseLoads[link] = pulseLoad{s.pulseLoads[link].routeCount + 1, s.pulseLoads[link].excessBps + p.getPulseExcess(a)}
			})
		}
	}
}

// computePulseLimit returns the limit at which the pulses of all demands fit the links of a at once. Nothing polices
// them after their ingresses, and an overflow at a shared port drops the calls of every tenant.
func (s *solution) computePulseLimit(p *placement, a *allocation) uint64 {
	shareBps := math.MaxFloat64
	for _, list := range [...]*hopList{&a.list, &a.secondCopy} {
		s.visitLinks(list, func(link int) {
			spareBps := s.resources[link].getSpareBps(targetUtilization*route.LatencyTolerance) + s.burstReservesBps[link]
			pulses := s.pulseLoads[link]
			shareBps = min(shareBps, max(spareBps/float64(pulses.routeCount), spareBps-pulses.excessBps+p.getPulseExcess(a)))
		})
	}
	return uint64((a.rateBps + max(shareBps, 0)) / route.LatencyTolerance)
}
