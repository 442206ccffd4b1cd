package qos

import (
	"maps"
	"math"
	"slices"

	"vasterline.dev/vasterline/internal/wire"
)

const (
	// shareMargin lets a flow that is within its share vary its rate.
	shareMargin = 1.1
	// startFraction of a route that other members have filled lets a first flow start, until it is measured.
	startFraction = 0.05
	// floodFactor times its share is a rate at which low delay is of no use to a flow.
	floodFactor = 2
	// minShareBps is five full-size packets a second, so that a few lost ones are no outage. All
	// flows together get at most maxFloorFraction of a route that way.
	minShareBps, maxFloorFraction = 60e3, 1.0 / 3
)

// divideRoutes sets the share of every flow. A full route is divided max-min fairly among tenants,
// and each tenant's part among its flows, so opening more flows gains a tenant only their minimum.
func (a *Aggregate) divideRoutes() {
	var contended map[*routeState]map[wire.TenantID][]*flow
	for _, f := range a.listRoutedFlows() {
		state := f.route.Load()
		switch {
		case f.rateBps == 0 || !f.isMeasured:
		case state.loadBps*shareMargin <= a.routes.getEnforcedRate(state):
			f.setShare(math.Inf(1))
		default:
			if contended == nil {
				contended = map[*routeState]map[wire.TenantID][]*flow{}
			}
			if contended[state] == nil {
				contended[state] = map[wire.TenantID][]*flow{}
			}
			contended[state][f.tenant] = append(contended[state][f.tenant], f)
		}
	}
	for _, state := range a.routes.states {
		rateBps := a.routes.getEnforcedRate(state)
		state.siblingFraction = min(state.siblingBps/rateBps, 1-startFraction)
		if tenants := contended[state]; tenants != nil {
			own := slices.Concat(slices.Collect(maps.Values(tenants))...)
			others := state.addSiblingFlows(tenants)
			divideRoute(rateBps, tenants)
			state.siblingFraction = sumShares(others) / (sumShares(own) + sumShares(others))
		}
		a.routes.updateBucket(state)
	}
}

func divideRoute(capacityBps float64, tenants map[wire.TenantID][]*flow) {
	// The shares sum to less than the capacity, so that the backlog falls to fairBacklog.
	const sharedFraction = 0.97
	capacityBps *= sharedFraction
	flowCount := 0
	for _, flows := range tenants {
		flowCount += len(flows)
	}
	floorBps := min(minShareBps, capacityBps*maxFloorFraction/float64(flowCount))
	var demands []float64
	var tenantLevel float64
	// A tenant whose flows would get less than floorBps gets that, which lowers the others' level.
	for len(demands) != len(tenants) {
		demands = demands[:0]
		for _, flows := range tenants {
			demands = append(demands, sumDemands(flows, math.Inf(1)))
		}
		tenantLevel = computeFairLevel(demands, capacityBps)
		for tenant, flows := range tenants {
			if reservedBps := sumDemands(flows, floorBps); reservedBps > tenantLevel {
				divideTenantShare(reservedBps, flows)
				capacityBps -= reservedBps
				delete(tenants, tenant)
			}
		}
	}
	for _, flows := range tenants {
		divideTenantShare(tenantLevel, flows)
	}
}

func sumDemands(flows []*flow, maxFlowBps float64) (sumBps float64) {
	for _, f := range flows {
		sumBps += min(f.rateBps*shareMargin, maxFlowBps)
	}
	return sumBps
}

func divideTenantShare(shareBps float64, flows []*flow) {
	demands := make([]float64, len(flows))
	for index, f := range flows {
		demands[index] = f.rateBps * shareMargin
	}
	levelBps := computeFairLevel(demands, shareBps)
	for _, f := range flows {
		f.setShare(levelBps)
	}
}

func (f *flow) setShare(levelBps float64) {
	f.shareBps = min(f.rateBps*shareMargin, levelBps)
	f.share.SetRate(f.shareBps)
	f.isConforming.Store(f.rateBps <= levelBps)
	f.isFlooding.Store(f.rateBps > floodFactor*levelBps)
}

// computeFairLevel sorts demands and returns the cap at which they sum to capacity, or +Inf.
func computeFairLevel(demands []float64, capacity float64) float64 {
	slices.Sort(demands)
	for index, demand := range demands {
		if level := capacity / float64(len(demands)-index); demand > level {
			return level
		}
		capacity -= demand
	}
	return math.Inf(1)
}
