package solver

import (
	"math"
	"slices"
)

// limitLatencyDemands caps the demands of all latency classes at their max-min fair share of the
// network, whatever their priority. Otherwise one tenant that marks everything as the highest class
// would take the capacity of every call. The ingress demotes what exceeds the cap.
func (s *solution) limitLatencyDemands() {
	var originals, shares []*placement
	for _, class := range s.classes {
		if class.IsBulk {
			continue
		}
		for _, p := range s.listPlacements(class) {
			share := &placement{pair: p.pair, demandBps: p.demandBps, flowBps: p.flowBps, flowCount: p.flowCount}
			if class.HasTwoCopies {
				share.demandBps, share.flowCount = 2*p.demandBps, 2*p.flowCount
			}
			originals, shares = append(originals, p), append(shares, share)
		}
	}
	scratch := s.clone()
	(&bulkPlacer{newSearcher(scratch), shares, scratch.computeTransitWeights(shares), minGainFraction}).fillProgressively(shares)
	for index, share := range shares {
		if p := originals[index]; share.isUnsatisfied() {
			fraction := max(share.placedBps, 1e3) / share.demandBps
			p.demandBps, p.flowBps, p.excessBps = p.demandBps*fraction, p.flowBps*fraction, p.demandBps*(1-fraction)
			s.cappedPlacements = append(s.cappedPlacements, p)
		}
	}
}

// placeLatencyExcess sends over degraded paths what the ingress of a capped demand would drop. New
// routes get no second copy.
func (s *solution) placeLatencyExcess() {
	if len(s.cappedPlacements) == 0 || !slices.ContainsFunc(s.Paths, func(path Path) bool { return path.State == PathDegraded }) {
		return
	}
	search := newSearcher(s.network)
	for _, p := range s.cappedPlacements {
		p.demandBps += p.excessBps
		for index, a := range p.allocations {
			p.allocations[index].savedBps = a.rateBps
			if missingBps := a.previousBps - a.rateBps; missingBps > roundingBps {
				s.allocate(p, index, min(math.Ceil((missingBps-roundingBps)/p.flowBps)*p.flowBps, p.demandBps-p.placedBps, s.routeSpareBps(&a.list, evictionUtilization)))
			}
		}
	}
	for _, p := range s.cappedPlacements {
		search.addExcess(p, targetUtilization)
	}
	for _, p := range s.cappedPlacements {
		// A flood would take every link to overflowUtilization, so only a demand that then fits may do that.
		capped := slices.Clone(p.allocations)
		if search.addExcess(p, overflowUtilization); p.isUnsatisfied() {
			for index, a := range p.allocations {
				s.allocate(p, index, -a.rateBps)
			}
			for index, a := range capped {
				s.allocate(p, index, a.rateBps)
			}
		}
		for _, a := range p.allocations {
			s.addLoad(&a.secondCopy, a.rateBps-a.savedBps)
		}
	}
}

// addExcess places what fits under utilization, in whole flows.
func (s *searcher) addExcess(p *placement, utilization float64) {
	for step := 0; step < maxPlacementSteps && p.isUnsatisfied(); step++ {
		q := p.newQuery(min(p.flowBps, p.demandBps-p.placedBps), utilization)
		q.costLimit = p.shortestCost.getNextMultiple(drainedCost)
		list, _ := s.findRoute(&q)
		index := p.ensureAllocation(list)
		if index < 0 {
			return
		}
		s.allocate(p, index, min(p.demandBps-p.placedBps, max(math.Floor(s.routeSpareBps(&list, utilization)/p.flowBps), 1)*p.flowBps))
	}
}
