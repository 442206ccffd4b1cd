package network

import (
	"slices"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/controller/planner"
)

// addInventory merges what the members of all PoPs report about their peers. Each peer has several of them.
func addInventory(response *vasterlinev1.GetNetworkStatusResponse, snapshot *planner.Snapshot) {
	versions := map[uint32]string{}
	for _, reports := range snapshot.MemberReports {
		for _, report := range reports {
			if !report.IsFresh() {
				continue
			}
			for _, group := range report.EdgeGroups {
				for _, id := range group.EdgeIds {
					versions[id] = group.Version
				}
			}
			response.OutdatedEdges, response.CopiedNodes = append(response.OutdatedEdges, report.OutdatedEdges...), append(response.CopiedNodes, report.CopiedNodes...)
			response.HandshakeFailures = append(response.HandshakeFailures, report.HandshakeFailures...)
		}
	}
	response.EdgeCounts = map[string]uint32{}
	for _, version := range versions {
		response.EdgeCounts[version]++
	}
	for _, names := range []*[]string{&response.OutdatedEdges, &response.CopiedNodes, &response.HandshakeFailures} {
		slices.Sort(*names)
		*names = slices.Compact(*names)
	}
}
