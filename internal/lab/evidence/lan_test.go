package evidence

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLoopBetweenMembers(t *testing.T) {
	for name, test := range map[string]struct {
		hops          [][2]int
		expectedCount int
	}{
		"one hop":        {[][2]int{{0, 1}}, 0},
		"hop sent twice": {[][2]int{{0, 1}, {0, 1}}, 0},
		"two hops":       {[][2]int{{0, 1}, {1, 15}}, 0},
		"back and forth": {[][2]int{{0, 1}, {1, 0}, {0, 1}}, 1},
		"ring":           {[][2]int{{15, 1}, {1, 2}, {2, 15}}, 1},
	} {
		observer, stamp := newTestObserver(), newStamp(1, 1, 2)
		sendOnLAN := func(hop testHop, members [2]int) {
			datagram := hop.buildDatagram()
			datagram.SourceMember, datagram.DestinationMember = members[0], members[1]
			observer.ObserveDatagram(datagram)
		}
		// The members of the first PoP are others than those of the second.
		sendOnLAN(testHop{source: 1, destination: 1, stamp: stamp}, [2]int{1, 0})
		observer.ObserveDatagram(testHop{source: 1, destination: 2, index: 1, stamp: stamp}.buildDatagram())
		for _, members := range test.hops {
			sendOnLAN(testHop{source: 2, destination: 2, stamp: stamp}, members)
		}
		observed := observer.Collect()
		assert.Equal(t, test.expectedCount, observed.LoopedCount, name)
		assert.Zero(t, observed.DivertedCount, name)
		assert.EqualValues(t, 1+len(test.hops), observed.LANDatagramCount, name)
		assert.Equal(t, 1, observed.UsedPathCount, name)
	}
}
