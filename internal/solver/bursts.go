package solver

import "vasterline.dev/vasterline/internal/wire"

const (
	// maxBurstSumFraction of a link's spare capacity bounds the reserve for several bursts, which seldom all coincide.
	maxBurstSumFraction = 0.75
	// minBulkUtilization keeps bulk flowing beside any burst. targetUtilization with it is still under 85%.
	minBulkUtilization = 0.02
)

// reserveBursts follows the latency classes, and withholds capacity from bulk on the installed routes of each Burst.
// No policer can take it back in time: a burst reaches a receiver's port a round trip before the bulk of other PoPs yields.
func (s *solution) reserveBursts() {
	type reserve struct{ sumBps, maxBps float64 }
	reserves := map[int]reserve{}
	for source, pop := range s.PoPs {
		for _, burst := range s.bursts[pop.ID] {
			s.visitBurstLinks(source, burst, func(link int, rateBps float64) {
				reserves[link] = reserve{reserves[link].sumBps + rateBps, max(reserves[link].maxBps, rateBps)}
			})
		}
	}
	for link, reserved := range reserves {
		r := &s.resources[link]
		rateBps := max(reserved.maxBps, min(reserved.sumBps, maxBurstSumFraction*r.getSpareBps(targetUtilization)))
		r.loadBps += max(min(rateBps, r.getSpareBps(targetUtilization-minBulkUtilization)), 0)
	}
}

// visitBurstLinks fills the installed routes in their order, as the ingress does.
func (s *solution) visitBurstLinks(source int, burst Burst, visit func(link int, rateBps float64)) {
	target, classIndex := int(s.popIndexes[burst.Egress]), s.findClass(burst.Class)
	if target < 0 || classIndex < 0 || s.previousEntries[s.getEntryIndex(source, target, classIndex)] == nil {
		return
	}
	routes := s.previousEntries[s.getEntryIndex(source, target, classIndex)].Routes
	for index, installed := range routes {
		rateBps := burst.RateBps
		if index < len(routes)-1 {
			rateBps = min(rateBps, max(float64(installed.LimitBps)-float64(installed.PlannedBps), 0))
		}
		burst.RateBps -= rateBps
		for _, segments := range [...]wire.SegmentList{installed.Segments, installed.SecondCopy} {
			if list := s.decodeList(segments); s.computeCost(&list) < infiniteCost {
				s.visitLinks(&list, func(link int) { visit(link, rateBps) })
			}
		}
	}
}
