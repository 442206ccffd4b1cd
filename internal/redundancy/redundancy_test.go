package redundancy

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vasterline.dev/vasterline/internal/wire"
)

func (s *Sequencer) takeTag() wire.SequenceTag {
	var packet wire.Packet
	s.TagPacket(&packet)
	return packet.Tag
}

func TestSequencerKeepsATagAndChangesItsStreamOnWraparound(t *testing.T) {
	sequencer := NewSequencer(wire.MaxStreamID - 1)
	sequencer.last.Number = math.MaxUint32 - 1
	packet := wire.Packet{Tag: sequencer.takeTag()}
	sequencer.TagPacket(&packet)
	assert.Equal(t, wire.SequenceTag{Stream: wire.MaxStreamID, Number: math.MaxUint32}, packet.Tag)
	assert.Equal(t, wire.SequenceTag{Stream: 1}, sequencer.takeTag())
}

func TestEliminatorPassesEachRecentTagOnceAndNoTagTwice(t *testing.T) {
	var eliminator Eliminator
	var sent []wire.SequenceTag
	var numbers [300]uint32
	random, isDelivered := rand.New(rand.NewPCG(1, 0)), map[wire.SequenceTag]bool{}
	for range 12 * maxBlockCount {
		stream := random.IntN(random.IntN(len(numbers)) + 1)
		numbers[stream] += 1 + random.Uint32N(blockSize)
		sent = append(sent, wire.SequenceTag{Stream: uint64(stream + 1), Number: numbers[stream]})
		for _, maxAge := range []int{10, maxBlockCount / 4, len(sent)} {
			age := random.IntN(min(maxAge, len(sent)))
			tag := sent[len(sent)-1-age]
			isAccepted := eliminator.AcceptTag(0, tag)
			if isAccepted == isDelivered[tag] && (isAccepted || age < maxBlockCount/4) {
				require.Failf(t, "wrong result", "tag %v at age %d: accepted is %t", tag, age, isAccepted)
			}
			isDelivered[tag] = isDelivered[tag] || isAccepted
		}
	}
	assert.NotEmpty(t, eliminator.floors[0])
}

func TestEliminatorIsBounded(t *testing.T) {
	var eliminator Eliminator
	for stream := range uint64(3 * maxStreamCount) {
		require.True(t, eliminator.AcceptTag(0, wire.SequenceTag{Stream: stream + 1}))
	}
	assert.LessOrEqual(t, len(eliminator.blocks[0])+len(eliminator.blocks[1]), 2*maxBlockCount)
	assert.LessOrEqual(t, len(eliminator.floors[0])+len(eliminator.floors[1]), 2*maxStreamCount)
}

func TestQuarantineDropsOnlyDivergentCopies(t *testing.T) {
	var eliminator Eliminator
	eliminator.StartQuarantine(0)
	divergent := wire.SequenceTag{Stream: 1, IsDivergent: true}
	assert.True(t, eliminator.AcceptTag(0, wire.SequenceTag{}))
	assert.True(t, eliminator.AcceptTag(0, wire.SequenceTag{Stream: 2}))
	assert.False(t, eliminator.AcceptTag(MaxCopyLag-1, divergent))
	assert.True(t, eliminator.AcceptTag(MaxCopyLag, divergent))
}

func BenchmarkEliminateTwoCopies(b *testing.B) {
	var eliminator Eliminator
	sequencer := NewSequencer(1)
	b.ReportAllocs()
	for b.Loop() {
		tag := sequencer.takeTag()
		eliminator.AcceptTag(0, tag)
		eliminator.AcceptTag(0, tag)
	}
}
