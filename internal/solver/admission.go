package solver

// limitLatencyDemands caps the demands of all latency classes at their max-min fair share of the
// network, whatever their priority. Otherwise one tenant that marks everything as the highest class
// would take the capacity of every call. The ingress demotes what exceeds the cap.
func (s *solution) limitLatencyDemands() {
	var originals, shares []*placement
	for _, class := range s.classes {
		if class.IsBulk {
			continue
		}
		for _, p := range s.listPlacements(class) {
			share := &placement{pair: p.pair, demandBps: p.demandBps, flowBps: p.flowBps, flowCount: p.flowCount}
			if class.HasTwoCopies {
				share.demandBps, share.flowCount = 2*p.demandBps, 2*p.flowCount
			}
			originals, shares = append(originals, p), append(shares, share)
		}
	}
	scratch := s.clone()
	(&bulkPlacer{newSearcher(scratch), shares, scratch.computeTransitWeights(shares), minGainFraction}).fillProgressively(shares)
	for index, share := range shares {
		if p := originals[index]; share.isUnsatisfied() {
			fraction := max(share.placedBps, 1e3) / share.demandBps
			p.demandBps, p.flowBps, p.isLimited = p.demandBps*fraction, p.flowBps*fraction, true
		}
	}
}
