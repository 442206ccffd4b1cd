package checker

import (
	"vasterline.dev/vasterline/internal/lab/evidence"
	"vasterline.dev/vasterline/internal/lab/scenario"
)

// demand compares the traffic other than bulk in one direction of a PoP with its working ports.
type demand struct {
	lowLatency, all, capacity float64
}

// Directions of a port.
const (
	outbound = iota
	inbound
)

func (c *checker) setDemands(current *phase) {
	current.demandsMbps = make([][2]demand, len(current.pops))
	for _, flow := range c.flows {
		pops := [2]int{c.findSitePoPs(flow.Source, current.Start)[0], c.findSitePoPs(flow.Destination, current.Start)[0]}
		if flow.Class == scenario.ClassBulk || pops[outbound] == pops[inbound] || !flow.isSending(current.Start/2+current.End/2) {
			continue
		}
		for direction, pop := range pops {
			current.demandsMbps[pop][direction].all += flow.computeWireMbps(2)
			if flow.isLowLatency() {
				current.demandsMbps[pop][direction].lowLatency += flow.computeWireMbps(2)
			}
		}
	}
	for pop := range current.pops {
		for provider := range c.Network.Providers {
			for direction, pathsMbps := range current.sumPathCapacities(pop, provider) {
				current.demandsMbps[pop][direction].capacity += min(pathsMbps, current.state.GetPortCapacity(pop, provider))
			}
		}
	}
}

func (p *phase) sumPathCapacities(pop, provider int) (capacitiesMbps [2]float64) {
	for peer := range p.pops {
		for direction, ends := range [2][2]int{outbound: {pop, peer}, inbound: {peer, pop}} {
			if path := p.getPath(evidence.Link{Source: ends[0], Destination: ends[1], Provider: provider}); !path.Down {
				capacitiesMbps[direction] += path.CapacityMbps
			}
		}
	}
	return capacitiesMbps
}

// computeOverloadLoss returns the part of a flow that cannot fit through its sites' PoPs, along with
// the other traffic of at least its priority. A low-latency flow must not leave a healthy primary
// PoP. Any other flow could also use what the secondary has to spare.
func (p *phase) computeOverloadLoss(flow *flow, ingresses, egresses []int) (loss float64) {
	if ingresses[0] == egresses[0] {
		return 0
	}
	for direction, pops := range [2][]int{outbound: ingresses, inbound: egresses} {
		primary := p.demandsMbps[pops[0]][direction]
		offered, capacity := primary.lowLatency, primary.capacity
		if !flow.isLowLatency() {
			offered = primary.all
			for _, pop := range pops[1:] {
				capacity += max(p.demandsMbps[pop][direction].capacity-p.demandsMbps[pop][direction].all, 0)
			}
		}
		// Without any capacity the PoP has failed, and the flow belongs on its site's other PoP.
		if primary.capacity > 0 && offered > capacity {
			loss = max(loss, 1-capacity/offered)
		}
	}
	return loss
}
