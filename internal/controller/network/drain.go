package network

import (
	"time"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/controller/planner"
	"vasterline.dev/vasterline/internal/wire"
)

// drainNoticeTime lets an idle edge, which probes its PoP every second, learn of a drain and leave.
const drainNoticeTime = 1500 * time.Millisecond

func buildDrainProgress(snapshot *planner.Snapshot, drainedIndex int, usesDrained func(wire.SegmentList) bool) *vasterlinev1.DrainProgress {
	progress := &vasterlinev1.DrainProgress{PendingPopCount: snapshot.DrainPendingPoPCount}
	// An entry for an unreachable egress keeps its old routes, which carry nothing.
	isBlocking := func(list wire.SegmentList) bool {
		return usesDrained(list) && buildRouteDetail(snapshot, list).GetState() != vasterlinev1.LinkState_LINK_STATE_DOWN
	}
	for index, pop := range snapshot.Topology.PoPs {
		table := snapshot.Tables[pop.ID]
		if table == nil || isKnownToBeDown(snapshot, index) {
			continue
		}
		for _, entry := range table.Entries {
			for _, planned := range entry.Routes {
				if isBlocking(planned.Segments) || isBlocking(planned.SecondCopy) {
					progress.RouteCount++
				}
			}
		}
	}
	// Only a later report shows what the PoP carries now that the drain is in effect.
	drained := snapshot.Topology.PoPs[drainedIndex]
	hasLaterReport := !drained.Headless && showsDrain(snapshot, snapshot.Reports[drained.ID])
	progress.SafeToStop = progress.RouteCount == 0 && progress.PendingPopCount == 0 && (hasLaterReport || isKnownToBeDown(snapshot, drainedIndex))
	return progress
}

func isKnownToBeDown(snapshot *planner.Snapshot, index int) bool {
	return snapshot.GetPoPState(index) == vasterlinev1.PopStatus_DOWN
}

// showsDrain reports whether report is late enough to show what its sender carries with the drain in effect.
func showsDrain(snapshot *planner.Snapshot, report planner.ReceivedReport) bool {
	return !snapshot.DrainInstalledAt.IsZero() && report.ReceivedAt.Sub(snapshot.DrainInstalledAt) >= drainNoticeTime
}

// addStrandedSites makes a drain unsafe if stopping the port on provider, or all ports, would cut off a WireGuard site.
func addStrandedSites(progress *vasterlinev1.DrainProgress, report planner.ReceivedReport, provider wire.ProviderID) {
	for _, site := range report.GetStrandedSites() {
		if report.IsFresh() && (provider == wire.AnyProvider || site.Provider == uint32(provider)) {
			progress.StrandedSites, progress.SafeToStop = append(progress.StrandedSites, site.Name), false
		}
	}
}
