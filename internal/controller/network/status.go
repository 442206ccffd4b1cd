package network

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/controller/planner"
	"vasterline.dev/vasterline/internal/solver"
	"vasterline.dev/vasterline/internal/wire"
)

// drainNoticeTime lets an idle edge, which probes its PoP every second, learn of a drain and leave.
const drainNoticeTime = 1500 * time.Millisecond

func buildNetworkStatus(snapshot *planner.Snapshot, request *vasterlinev1.GetNetworkStatusRequest) (*vasterlinev1.GetNetworkStatusResponse, error) {
	response := &vasterlinev1.GetNetworkStatusResponse{
		Epoch: snapshot.Epoch.String(), Revision: snapshot.Version.Revision, PlannedRevision: snapshot.PlannedVersion.Revision,
		PopCount: uint32(len(snapshot.PoPs)), FullestPath: findFullestPath(snapshot),
	}
	for _, provider := range snapshot.Providers {
		counts := snapshot.CountPaths(int(provider.Id))
		response.PathCount += counts[solver.PathDown] + counts[solver.PathDegraded] + counts[solver.PathUp]
		response.DegradedPathCount += counts[solver.PathDegraded]
		response.UpPathCount += counts[solver.PathUp]
	}
	if !snapshot.HasReports() {
		response.UnknownPathCount = response.PathCount
	}
	for index := range snapshot.PoPs {
		status := buildPoPStatus(snapshot, index)
		response.Pops = append(response.Pops, status)
		if snapshot.Topology.PoPs[index].Headless {
			continue
		}
		response.ReportingPopCount++
		if status.HasCurrentEpoch {
			response.CurrentEpochPopCount++
		}
		if status.HasCurrentRevision {
			response.CurrentRevisionPopCount++
		}
	}
	addInventory(response, snapshot)
	var err error
	response.Pops, err = selectByName(response.Pops, "PoP", request.Pop)
	if request.SiteId != 0 {
		response.Pops = slices.DeleteFunc(response.Pops, func(status *vasterlinev1.PopStatus) bool {
			return status.State != vasterlinev1.PopStatus_UP && status.State != vasterlinev1.PopStatus_ISOLATED ||
				!slices.Contains(snapshot.Reports[wire.PoPID(status.Id)].GetConnectedSites(), request.SiteId)
		})
	}
	return response, err
}

func findFullestPath(snapshot *planner.Snapshot) (fullest *vasterlinev1.PathUtilization) {
	topology, highestRatio := snapshot.Topology, 0.0
	for from, pop := range topology.PoPs {
		for _, load := range snapshot.Reports[pop.ID].GetPathLoads() {
			to, found := topology.FindPoP(wire.PoPID(load.Peer))
			if !found || pop.Headless || int(load.Provider) >= topology.ProviderCount {
				continue
			}
			if capacityBps := topology.Path(from, to, int(load.Provider)).CapacityBps; capacityBps > 0 && float64(load.SentBps) > highestRatio*capacityBps {
				highestRatio, fullest = float64(load.SentBps)/capacityBps, &vasterlinev1.PathUtilization{
					From: snapshot.PoPs[from].Name, To: snapshot.PoPs[to].Name, Provider: snapshot.GetProviderName(int(load.Provider)),
					Utilization: newUtilization(load.SentBps, capacityBps),
				}
			}
		}
	}
	return fullest
}

func buildPoPStatus(snapshot *planner.Snapshot, index int) *vasterlinev1.PopStatus {
	pop := snapshot.PoPs[index]
	id := wire.PoPID(pop.Id)
	status := &vasterlinev1.PopStatus{
		Name: pop.Name, Id: pop.Id, Latitude: pop.Latitude, Longitude: pop.Longitude, State: snapshot.GetPoPState(index),
	}
	if report, found := snapshot.Reports[id]; found {
		status.ReportTime = timestamppb.New(report.ReceivedAt)
		status.Epoch, status.Revision = wire.Epoch(report.Epoch).String(), report.Revision
		status.ConnectedSiteCount = uint32(len(report.ConnectedSites))
		status.CustomerPacketsPerSecond = report.CustomerPacketsPerSecond
		status.HasCurrentEpoch = snapshot.Tables[id] != nil && wire.Epoch(report.Epoch) >= snapshot.SettledEpoch
		status.HasCurrentRevision = !snapshot.SettledVersion.IsAfter(report.GetVersion())
	}
	for _, provider := range snapshot.Providers {
		if snapshot.Topology.PoPs[index].Ports[provider.Id].OutboundBps > 0 {
			status.Ports = append(status.Ports, buildPortStatus(snapshot, index, provider))
		}
	}
	if pop.Drained {
		status.Drain = buildDrainProgress(snapshot, index, func(list wire.SegmentList) bool {
			return slices.ContainsFunc(list[1:max(list.Len()-1, 1)], func(segment wire.Segment) bool { return segment.PoP() == id })
		})
		status.Drain.SafeToStop = status.Drain.SafeToStop && status.CustomerPacketsPerSecond == 0 || isKnownToBeDown(snapshot, index)
		addStrandedSites(status.Drain, snapshot.Reports[id], wire.AnyProvider)
	}
	addMemberStatuses(status, snapshot, pop)
	return status
}

func buildPortStatus(snapshot *planner.Snapshot, index int, provider *vasterlinev1.Provider) *vasterlinev1.PortStatus {
	pop := &snapshot.Topology.PoPs[index]
	port := pop.Ports[provider.Id]
	var sentBps, receivedBps uint64
	for _, report := range snapshot.Reports[pop.ID].GetPorts() {
		if report.Provider == provider.Id && !pop.Headless {
			sentBps, receivedBps = report.SentBps, report.ReceivedBps
		}
	}
	status := &vasterlinev1.PortStatus{
		Provider: provider.Name,
		Up:       snapshot.IsPortUp(index, int(provider.Id)),
		Outbound: newUtilization(sentBps, port.OutboundBps),
		Inbound:  newUtilization(receivedBps, port.InboundBps),
	}
	if port.Drained {
		status.Drain = buildDrainProgress(snapshot, index, func(list wire.SegmentList) bool {
			for hop := 1; hop < list.Len(); hop++ {
				if uint32(list[hop].Provider()) == provider.Id && (list[hop-1].PoP() == pop.ID || list[hop].PoP() == pop.ID) {
					return true
				}
			}
			return false
		})
		addStrandedSites(status.Drain, snapshot.Reports[pop.ID], wire.ProviderID(provider.Id))
	}
	return status
}

func newUtilization(rateBps uint64, capacityBps float64) *vasterlinev1.Utilization {
	return &vasterlinev1.Utilization{RateMbps: float64(rateBps) / 1e6, CapacityMbps: capacityBps / 1e6}
}

func isKnownToBeDown(snapshot *planner.Snapshot, index int) bool {
	return snapshot.GetPoPState(index) == vasterlinev1.PopStatus_DOWN
}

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

func buildPathMatrices(snapshot *planner.Snapshot, request *vasterlinev1.ListPathsRequest) (*vasterlinev1.ListPathsResponse, error) {
	providers, err := selectByName(snapshot.Providers, "provider", request.Provider)
	if err != nil {
		return nil, err
	}
	response := &vasterlinev1.ListPathsResponse{}
	for _, pop := range snapshot.PoPs {
		response.Pops = append(response.Pops, pop.Name)
	}
	for _, provider := range providers {
		response.Matrices = append(response.Matrices, buildPathMatrix(snapshot, provider))
	}
	return response, nil
}

func buildPathMatrix(snapshot *planner.Snapshot, provider *vasterlinev1.Provider) *vasterlinev1.PathMatrix {
	topology := snapshot.Topology
	matrix := &vasterlinev1.PathMatrix{Provider: provider.Name, Utilizations: map[uint32]*vasterlinev1.Utilization{}}
	states := getLinkStates(snapshot)
	for from, pop := range topology.PoPs {
		for to := range topology.PoPs {
			path := topology.Path(from, to, int(provider.Id))
			matrix.States = append(matrix.States, uint32(states[path.State]))
			matrix.DelaysUs = append(matrix.DelaysUs, uint32(path.DelayMicros))
		}
		for _, load := range snapshot.Reports[pop.ID].GetPathLoads() {
			if to, found := topology.FindPoP(wire.PoPID(load.Peer)); found && load.Provider == provider.Id && !pop.Headless {
				capacityBps := topology.Path(from, to, int(provider.Id)).CapacityBps
				matrix.Utilizations[uint32(from*len(topology.PoPs)+to)] = newUtilization(load.SentBps, capacityBps)
			}
		}
	}
	return matrix
}
