package solver

// diversityTolerance is the delay that a route may gain from alternating its providers.
var diversityTolerance = tolerance{percent: 1}

// longHopMicros is the delay from which a hop holds enough packets to lengthen an outage.
const longHopMicros = 10_000

// adaptRoute trades a little delay of the best answer to q for fewer transit PoPs, and for
// resilience to a provider outage.
func (s *searcher) adaptRoute(class Class, best hopList, q query) hopList {
	bestCost := s.computeCost(&best)
	switch list := s.bypassTransit(best, q, bestCost); {
	case list.hopCount == 1:
		return list
	case class.HasTwoCopies:
		return s.reserveProvider(list, q, bestCost)
	default:
		return s.alternateProviders(list, q, bestCost)
	}
}

// bypassTransit leaves out the longest run of transit PoPs that gains almost nothing. Among many
// nearly equal routes, all pairs would otherwise crowd through the PoP that is marginally faster.
func (s *searcher) bypassTransit(list hopList, q query, bestCost cost) hopList {
	for skipCount := int(list.hopCount) - 1; skipCount > 0; skipCount-- {
		for first := 0; first+skipCount < int(list.hopCount); first++ {
			provider, pathCost := s.selectProvider(int(list.pops[first]), int(list.pops[first+skipCount+1]), &q)
			if pathCost >= degradedCost {
				continue
			}
			shorter := startHopList(q.source)
			for index := range int(list.hopCount) {
				if _, to, hopProvider := list.getHop(uint8(index)); index == first+skipCount {
					shorter = shorter.appendHop(to, provider)
				} else if index < first || index > first+skipCount {
					shorter = shorter.appendHop(to, hopProvider)
				}
			}
			if adoptionTolerance.accepts(s.computeCost(&shorter), bestCost) {
				return shorter
			}
		}
	}
	return list
}

// alternateProviders avoids one provider on consecutive long hops, so that its outage needs a
// repair at only one of them.
func (s *searcher) alternateProviders(list hopList, q query, bestCost cost) hopList {
	for index := uint8(1); index < list.hopCount; index++ {
		provider := list.providers[index]
		if provider != list.providers[index-1] ||
			min(s.Path(list.getHop(index-1)).DelayMicros, s.Path(list.getHop(index)).DelayMicros) < longHopMicros {
			continue
		}
		q.excludedProviders = 1 << provider
		other, pathCost := s.selectProvider(int(list.pops[index]), int(list.pops[index+1]), &q)
		candidate := list
		candidate.providers[index] = uint8(other)
		if pathCost < infiniteCost && diversityTolerance.accepts(s.computeCost(&candidate), bestCost) {
			list = candidate
		}
	}
	return list
}
