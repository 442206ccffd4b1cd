package history

import (
	"slices"

	historyv1 "vasterline.dev/vasterline/api/vasterline/history/v1"
)

// sequenceRange includes both ends.
type sequenceRange struct{ first, last uint64 }

func (r sequenceRange) overlapsRange(other sequenceRange) bool {
	return r.first <= other.last && other.first <= r.last
}

// gapSet holds the missing sequences of each origin.
type gapSet map[uint64][]sequenceRange

func (g gapSet) addRange(origin, first, last uint64) {
	if first <= last {
		g[origin] = append(g[origin], sequenceRange{first, last})
	}
}

// removeSequence reports whether sequence was missing.
func (g gapSet) removeSequence(origin, sequence uint64) bool {
	index := slices.IndexFunc(g[origin], sequenceRange{sequence, sequence}.overlapsRange)
	if index < 0 {
		return false
	}
	gap := g[origin][index]
	g[origin] = slices.Delete(g[origin], index, index+1)
	g.addRange(origin, gap.first, sequence-1)
	g.addRange(origin, sequence+1, gap.last)
	return true
}

func (g gapSet) encodeGaps() (encoded []*historyv1.Gap) {
	for origin, ranges := range g {
		for _, gap := range ranges {
			encoded = append(encoded, &historyv1.Gap{Origin: origin, FirstSequence: gap.first, LastSequence: gap.last})
		}
	}
	return encoded
}

// recordFilter reports whether a peer lacks any of the sequences of an origin.
type recordFilter func(origin uint64, sequences sequenceRange) bool

func newRecordFilter(request *historyv1.PullRequest) recordFilter {
	gaps := gapSet{}
	for _, gap := range request.Gaps {
		gaps.addRange(gap.Origin, gap.FirstSequence, gap.LastSequence)
	}
	return func(origin uint64, sequences sequenceRange) bool {
		return sequences.last > request.Sequences[origin] || slices.ContainsFunc(gaps[origin], sequences.overlapsRange)
	}
}
