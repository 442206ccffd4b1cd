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
		for index := range list.hopCount {
			links := s.getHopResources(list.getHop(index))
			for position, spareBps := range s.listPulseSpares(links) {
				pulses := s.pulseLoads[links[position]]
				shareBps = min(shareBps, max(spareBps/float64(pulses.routeCount), spareBps-pulses.excessBps+p.getPulseExcess(a)))
			}
		}
	}
	return uint64((a.rateBps + max(shareBps, 0)) / route.LatencyTolerance)
}

// listPulseSpares returns the rate that pulses can add on each link of a hop. The sender drops bulk at once when
// its path or port is full. That also protects the receiver's port, if it has room for all that the sender can send.
func (s *solution) listPulseSpares(links [3]int) (sparesBps [3]float64) {
	const pulseUtilization, bulkUtilization = targetUtilization * route.LatencyTolerance, 0.85
	for position, link := range links {
		sparesBps[position] = s.withoutBulk.resources[link].getSpareBps(pulseUtilization)
	}
	path, outbound, inbound := s.resources[links[0]], s.resources[links[1]], s.resources[links[2]]
	spareBps := inbound.getSpareBps(pulseUtilization) + s.burstReservesBps[links[2]]
	if bulkUtilization*min(path.capacityBps, outbound.capacityBps) > path.loadBps-s.burstReservesBps[links[0]]+spareBps {
		sparesBps[2] = spareBps
	}
	return sparesBps
}
