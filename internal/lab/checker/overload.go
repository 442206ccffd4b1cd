package checker

import (
	"slices"

	"vasterline.dev/vasterline/internal/lab/evidence"
	"vasterline.dev/vasterline/internal/lab/scenario"
	"vasterline.dev/vasterline/internal/lab/underlay"
)

// demand compares the traffic other than bulk in one direction of a PoP or site with its working ports or uplinks.
type demand struct {
	lowLatency, all, capacity float64
}

// Directions of a port.
const (
	outbound = iota
	inbound
)

func (d demand) addFlow(flow *flow, rateMbps float64) demand {
	if d.all += rateMbps; flow.isLowLatency() {
		d.lowLatency += rateMbps
	}
	return d
}

// computeLoss returns the part of a flow that does not fit along with the other traffic of at least its
// priority. Without any capacity the flow has no connectivity here, which is no overload.
func (d demand) computeLoss(flow *flow) float64 {
	offered := d.all
	if flow.isLowLatency() {
		offered = d.lowLatency
	}
	if d.capacity == 0 || offered <= d.capacity {
		return 0
	}
	return 1 - d.capacity/offered
}

func (c *checker) setDemands(current *phase) {
	current.demandsMbps, current.siteDemandsMbps = make([][2]demand, len(current.pops)), [2]map[int]demand{{}, {}}
	for _, flow := range c.flows {
		change, _, isAllowed := flow.findChanges(current.Start)
		if flow.Class == scenario.ClassBulk || !isAllowed || !flow.isSending(current.Start/2+current.End/2) {
			continue
		}
		pops := [2]int{c.findSitePoPs(flow.Source, current.Start)[0], c.findSitePoPs(change.receiver, current.Start)[0]}
		for direction, site := range [2]int{outbound: flow.Source, inbound: change.receiver} {
			if total := &current.demandsMbps[pops[direction]][direction]; pops[outbound] != pops[inbound] {
				*total = total.addFlow(flow, flow.computeWireMbps(2))
			}
			if capacity := current.sumUplinkCapacities(site, c.findSitePoPs(site, current.Start), direction); capacity > 0 {
				total := current.siteDemandsMbps[direction][site].addFlow(flow, flow.computeAccessMbps())
				total.capacity = capacity
				current.siteDemandsMbps[direction][site] = total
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
			if path := p.findBestPath(evidence.Link{Source: ends[0], Destination: ends[1], Provider: provider}, selectUp); !path.Down {
				capacitiesMbps[direction] += path.CapacityMbps
			}
		}
	}
	return capacitiesMbps
}

// sumUplinkCapacities covers the uplinks of a site that work towards one of pops. It returns 0 if one
// of them is unlimited.
func (p *phase) sumUplinkCapacities(site int, pops []int, direction int) (totalMbps float64) {
	for index := range p.network.UplinkCount {
		var capacitiesMbps [2]float64
		uplink := underlay.Endpoint{Kind: underlay.KindSite, Index: site, Uplink: index}
		capacitiesMbps[outbound], capacitiesMbps[inbound] = p.state.GetUplinkCapacity(uplink)
		if !slices.ContainsFunc(pops, func(pop int) bool { return p.summarizeUplink(uplink, pop, direction, selectUp).loss < 1 }) {
			continue
		} else if capacitiesMbps[direction] == 0 {
			return 0
		}
		totalMbps += capacitiesMbps[direction]
	}
	return totalMbps
}

func (p *phase) computeUplinkOverload(flow *flow, receiver int) float64 {
	return max(p.siteDemandsMbps[outbound][flow.Source].computeLoss(flow), p.siteDemandsMbps[inbound][receiver].computeLoss(flow))
}

// computePoPOverload returns the part of a flow that cannot fit through its sites' PoPs. A low-latency
// flow must not leave a healthy, undrained primary PoP. Any other could also use what the secondary has to spare.
func (p *phase) computePoPOverload(flow *flow, receiver int, ingresses, egresses []int) (loss float64) {
	if ingresses[0] == egresses[0] {
		return 0
	}
	for direction, pops := range [2][]int{outbound: ingresses, inbound: egresses} {
		total, site := p.demandsMbps[pops[0]][direction], [2]int{outbound: flow.Source, inbound: receiver}[direction]
		mustStay := flow.isLowLatency() && !p.pops[pops[0]].isDrained && p.hasHealthyAccess(site, pops[0], selectUp)
		for _, pop := range pops[1:] {
			if secondary := p.demandsMbps[pop][direction]; !mustStay {
				total.capacity += max(secondary.capacity-secondary.all, 0)
			}
		}
		loss = max(loss, total.computeLoss(flow))
	}
	return loss
}
