package policy

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"vasterline.dev/vasterline/internal/wire"
)

func TestFlowFilterUsesTheMostSelectiveField(t *testing.T) {
	const all = ^uint64(0)
	for _, test := range []struct {
		codePoints, destinationPorts, sourcePorts []valueRange
		expected                                  wire.FlowFilter
	}{
		{expected: wire.FlowFilter{CodePoints: all}},
		{codePoints: []valueRange{{0, 1}}, expected: wire.FlowFilter{CodePoints: 3}},
		{codePoints: []valueRange{{40, 40}}, destinationPorts: []valueRange{{1, 1}}, expected: wire.FlowFilter{CodePoints: 1 << 40}},
		{codePoints: []valueRange{{0, 0}}, destinationPorts: []valueRange{{127, 128}}, sourcePorts: []valueRange{{5, 5}}, expected: wire.FlowFilter{Ports: 1<<63 | 1}},
		{sourcePorts: []valueRange{{10000, 65535}}, expected: wire.FlowFilter{Ports: all}},
	} {
		columns := selectorColumns{
			codePoints: [][]valueRange{test.codePoints}, destinationPorts: [][]valueRange{test.destinationPorts}, sourcePorts: [][]valueRange{test.sourcePorts},
		}
		assert.Equal(t, test.expected, columns.buildFlowFilter(0), "%+v", test)
	}
}
