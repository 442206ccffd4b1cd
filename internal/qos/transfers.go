package qos

import "vasterline.dev/vasterline/internal/wire"

// minTransferPacketBytes, on the wire, is a mean that no audio call reaches.
const minTransferPacketBytes = 1000

// GetTransferRate returns the part of a capped demand that may yield to bulk, as of the last Update: what the largest tenant
// offers beyond the second largest, if it sends large packets. Tenants share a route equally, so no other tenant loses by that.
func (a *Aggregate) GetTransferRate() (rateBps float64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.routes == nil || !a.routes.isCapped {
		return 0
	}
	ratesBps := map[wire.TenantID]float64{}
	for _, load := range a.siblingLoads {
		ratesBps[wire.TenantID(load.GetTenant())] += float64(load.GetOfferedBps())
	}
	demands := a.sumTenantDemands()
	var largest wire.TenantID
	for tenant, demand := range demands {
		ratesBps[tenant] += demand.RateBps
	}
	for tenant, tenantBps := range ratesBps {
		if tenantBps > rateBps {
			largest, rateBps = tenant, tenantBps
		}
	}
	if demand := demands[largest]; demand.RateBps <= 8*minTransferPacketBytes*demand.PacketsPerSecond {
		return 0
	}
	var secondBps float64
	for tenant, tenantBps := range ratesBps {
		if tenant != largest {
			secondBps = max(secondBps, tenantBps)
		}
	}
	return rateBps - secondBps
}

// sumTenantDemands covers the member's own flows.
func (a *Aggregate) sumTenantDemands() map[wire.TenantID]Demand {
	demands := map[wire.TenantID]Demand{}
	addDemand := func(tenant wire.TenantID, added Demand) {
		added.addDemand(demands[tenant])
		demands[tenant] = added
	}
	for _, f := range a.flows {
		if f.hasRate() {
			addDemand(f.tenant, Demand{RateBps: f.rateBps, PacketsPerSecond: f.rateBps * f.packetsPerBit})
		}
	}
	for _, state := range a.routes.states {
		for tenant, share := range state.tenantShares {
			addDemand(tenant, share.shortFlows.Demand)
		}
	}
	return demands
}
