package network

import (
	"slices"
	"time"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/controller/planner"
	"vasterline.dev/vasterline/internal/solver"
	"vasterline.dev/vasterline/internal/wire"
)

// drainNoticeTime lets an idle edge, which probes its PoP every second, learn of a drain and leave.
const drainNoticeTime = 1500 * time.Millisecond

// drainTarget is a drained port, or a drained PoP if provider is wire.AnyProvider.
type drainTarget struct {
	pop      wire.PoPID
	provider wire.ProviderID
}

// listDrainsOfHop returns the drained ports of a hop, and its sender if that is a drained transit PoP.
func listDrainsOfHop(sender, recipient *solver.PoP, provider wire.ProviderID, isTransit bool) (targets []drainTarget) {
	if isTransit && sender.Drained {
		targets = append(targets, drainTarget{sender.ID, wire.AnyProvider})
	}
	for _, pop := range [...]*solver.PoP{sender, recipient} {
		if provider < wire.MaxProviders && pop.Ports[provider].Drained {
			targets = append(targets, drainTarget{pop.ID, provider})
		}
	}
	return targets
}

// findReachablePoPs returns the PoPs that ingress would reach without any drained PoP or port but target.
func findReachablePoPs(topology *solver.Topology, ingress int, target drainTarget) map[wire.PoPID]bool {
	isReached := make([]bool, len(topology.PoPs))
	reachable := map[wire.PoPID]bool{}
	for queue := []int{ingress}; len(queue) > 0; queue = queue[1:] {
		for next := range topology.PoPs {
			for provider := 0; provider < topology.ProviderCount && !isReached[next]; provider++ {
				drains := listDrainsOfHop(&topology.PoPs[queue[0]], &topology.PoPs[next], wire.ProviderID(provider), queue[0] != ingress)
				if topology.Path(queue[0], next, provider).State != solver.PathDown && !slices.ContainsFunc(drains, func(d drainTarget) bool { return d != target }) {
					isReached[next], reachable[topology.PoPs[next].ID], queue = true, true, append(queue, next)
				}
			}
		}
	}
	return reachable
}

// countBlockingRoutes also counts the routes that use another drained PoP or port instead of target,
// because that one may already have been reported as safe to stop.
func countBlockingRoutes(snapshot *planner.Snapshot, target drainTarget) (routeCount uint32) {
	pops := map[wire.PoPID]*solver.PoP{}
	for index, pop := range snapshot.Topology.PoPs {
		pops[pop.ID] = &snapshot.Topology.PoPs[index]
	}
	for index, ingress := range snapshot.Topology.PoPs {
		table := snapshot.Tables[ingress.ID]
		if table == nil || isKnownToBeDown(snapshot, index) {
			continue
		}
		var reachable map[wire.PoPID]bool
		isBlocking := func(list wire.SegmentList) bool {
			drains := listDrainsOfRoute(pops, list)
			// An entry for an unreachable egress keeps its old routes, which carry nothing.
			if len(drains) == 0 || buildRouteDetail(snapshot, list).GetState() == vasterlinev1.LinkState_LINK_STATE_DOWN {
				return false
			}
			if reachable == nil {
				reachable = findReachablePoPs(snapshot.Topology, index, target)
			}
			return slices.Contains(drains, target) || reachable[list.Egress()]
		}
		for _, entry := range table.Entries {
			for _, planned := range entry.Routes {
				if isBlocking(planned.Segments) || isBlocking(planned.SecondCopy) {
					routeCount++
				}
			}
		}
	}
	return routeCount
}

func listDrainsOfRoute(pops map[wire.PoPID]*solver.PoP, list wire.SegmentList) (targets []drainTarget) {
	for hop := 1; hop < list.Len(); hop++ {
		if sender, recipient := pops[list[hop-1].PoP()], pops[list[hop].PoP()]; sender != nil && recipient != nil {
			targets = append(targets, listDrainsOfHop(sender, recipient, list[hop].Provider(), hop > 1)...)
		}
	}
	return targets
}

// buildDrainProgress describes the drain of the port on provider of the PoP at index, or with wire.AnyProvider of that PoP.
func buildDrainProgress(snapshot *planner.Snapshot, index int, provider wire.ProviderID) *vasterlinev1.DrainProgress {
	pop := snapshot.PoPs[index]
	progress := buildMemberDrainProgress(snapshot, index, pop.ListJoinedMembers(), provider)
	if provider != wire.AnyProvider || !isKnownToBeDown(snapshot, index) {
		progress.RouteCount = countBlockingRoutes(snapshot, drainTarget{wire.PoPID(pop.Id), provider})
		progress.SafeToStop = progress.SafeToStop && progress.RouteCount == 0
	}
	return progress
}

// buildMemberDrainProgress needs evidence from each of members, because the report of a PoP omits those that are late.
func buildMemberDrainProgress(snapshot *planner.Snapshot, index int, members []*vasterlinev1.Member, provider wire.ProviderID) *vasterlinev1.DrainProgress {
	id := wire.PoPID(snapshot.PoPs[index].Id)
	progress := &vasterlinev1.DrainProgress{PendingPopCount: snapshot.DrainPendingPoPCount}
	if provider == wire.AnyProvider || isKnownToBeDown(snapshot, index) {
		progress.DependentSites = listDependentSites(snapshot, index)
	}
	isIdle := true
	for _, member := range members {
		if snapshot.IsMemberDown(index, member.Index) {
			continue
		}
		report := snapshot.MemberReports[id][member.Index]
		isIdle = isIdle && showsDrain(snapshot, report) && (provider != wire.AnyProvider || report.CustomerPacketsPerSecond == 0)
		for _, site := range report.GetStrandedSites() {
			if provider == wire.AnyProvider || site.Provider == uint32(provider) {
				progress.StrandedSites = append(progress.StrandedSites, site.Name)
			}
		}
	}
	progress.SafeToStop = isIdle && len(progress.StrandedSites)+len(progress.DependentSites) == 0
	return progress
}

func isKnownToBeDown(snapshot *planner.Snapshot, index int) bool {
	return snapshot.GetPoPState(index) == vasterlinev1.PopStatus_DOWN
}

// showsDrain reports whether report shows what its sender carries now, with the drain in effect.
func showsDrain(snapshot *planner.Snapshot, report planner.ReceivedReport) bool {
	return snapshot.DrainPendingPoPCount == 0 && !snapshot.DrainInstalledAt.IsZero() &&
		report.IsFresh() && report.ReceivedAt.Sub(snapshot.DrainInstalledAt) >= drainNoticeTime
}
