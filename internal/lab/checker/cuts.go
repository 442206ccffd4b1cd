package checker

import (
	"slices"

	"vasterline.dev/vasterline/internal/lab/evidence"
)

// backboneFlow is a flow other than bulk, with all PoPs at which it could enter and leave.
type backboneFlow struct {
	*flow
	ingresses, egresses []int
}

// computeCutOverloads returns the part of each flow that does not fit the paths out of a set of PoPs that holds all of its
// ingresses and none of its egresses. Every route crosses such a cut, so a cut that the search misses only makes a verdict stricter.
func (p *phase) computeCutOverloads(flows []backboneFlow) map[*flow]float64 {
	var totalMbps float64
	for _, current := range flows {
		totalMbps += current.computeWireMbps(2)
	}
	losses, capacitiesMbps := map[*flow]float64{}, p.buildCapacityMatrix()
	for first := range p.pops {
		visitCuts(capacitiesMbps, first, func(isInside []bool, capacityMbps float64) {
			if capacityMbps >= totalMbps {
				return
			}
			crossing := slices.DeleteFunc(slices.Clone(flows), func(f backboneFlow) bool {
				return slices.ContainsFunc(f.ingresses, func(pop int) bool { return !isInside[pop] }) ||
					slices.ContainsFunc(f.egresses, func(pop int) bool { return isInside[pop] })
			})
			total := demand{capacity: capacityMbps}
			for _, current := range crossing {
				total = total.addFlow(current.flow, current.computeWireMbps(2))
			}
			for _, current := range crossing {
				if loss := total.computeLoss(current.flow); loss > losses[current.flow] {
					losses[current.flow] = loss
				}
			}
		})
	}
	return losses
}

// buildCapacityMatrix sums the working paths by source and destination PoP.
func (p *phase) buildCapacityMatrix() [][]float64 {
	capacitiesMbps := make([][]float64, len(p.pops))
	for source := range p.pops {
		capacitiesMbps[source] = make([]float64, len(p.pops))
		for destination := range p.pops {
			for provider := range p.network.Providers {
				if path := p.findBestPath(evidence.Link{Source: source, Destination: destination, Provider: provider}, selectUp); !path.Down {
					capacitiesMbps[source][destination] += path.CapacityMbps
				}
			}
		}
	}
	return capacitiesMbps
}

// visitCuts grows a set from the PoP first, each time by the PoP to which the set has the most capacity
// (maximum adjacency order). It so covers a well-connected group before it crosses a bottleneck.
func visitCuts(capacitiesMbps [][]float64, first int, visit func(isInside []bool, capacityMbps float64)) {
	isInside, inboundMbps := make([]bool, len(capacitiesMbps)), make([]float64, len(capacitiesMbps))
	for added := first; ; {
		isInside[added] = true
		next, cutMbps := -1, 0.0
		for pop, capacityMbps := range capacitiesMbps[added] {
			if isInside[pop] {
				continue
			}
			inboundMbps[pop] += capacityMbps
			if cutMbps += inboundMbps[pop]; next < 0 || inboundMbps[pop] > inboundMbps[next] {
				next = pop
			}
		}
		if next < 0 {
			return
		}
		visit(isInside, cutMbps)
		added = next
	}
}
