package mesh

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"vasterline.dev/vasterline/internal/drop"
)

func TestHedgeFilterPassesOneCopyOfEachPacket(t *testing.T) {
	var filter HedgeFilter
	packet, sender := []byte("\x45 an IPv4 packet"), &Worker{node: &Node{}}
	for range 2 { // A host may send the same bytes twice.
		tagged := sender.TagPacket(packet)
		for _, data := range [][]byte{packet, tagged} {
			accepted, reason := filter.AcceptPacket(0, data)
			assert.Equal(t, drop.None, reason)
			assert.Equal(t, packet, accepted)
		}
		_, reason := filter.AcceptPacket(0, sender.TagPacket(tagged))
		assert.Equal(t, drop.SecondCopy, reason)
	}
}

func TestHedgeFilterIsBoundedAndRemembersOneGeneration(t *testing.T) {
	var filter HedgeFilter
	const tagCount = 2*hedgeGenerationSize + 1
	for index := range uint64(tagCount) {
		filter.addTag(0, 64*index)
	}
	assert.False(t, filter.addTag(0, 64*(tagCount-hedgeGenerationSize)))
	assert.Equal(t, hedgeGenerationSize+1, len(filter.current)+len(filter.previous))
}
