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
		for p.isUnsatisfied() {
			q := p.newQuery(min(p.flowBps, p.demandBps-p.placedBps), targetUtilization)
			q.costLimit = p.shortestCost.getNextMultiple(drainedCost)
			list, _ := search.findRoute(&q)
			index := p.ensureAllocation(list)
			if index < 0 {
				break
			}
			s.allocate(p, index, min(p.demandBps-p.placedBps, max(math.Floor(s.routeSpareBps(&list, targetUtilization)/p.flowBps), 1)*p.flowBps))
		}
		for _, a := range p.allocations {
			s.addLoad(&a.secondCopy, a.rateBps-a.savedBps)
		}
	}
}
