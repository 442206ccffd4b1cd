package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErasingOnlyTheRoutesKeepsTheEdgeEnrolled(t *testing.T) {
	c := startCluster(t)
	edge, _ := c.startEdge("red-1"), c.startEdge("red-2")
	edge.waitUntilReachable("10.2.0.1")
	c.stopNode("red-1")
	const listRouting, edgeEntryPattern = "ip rule; ip -6 rule; ip route show table all", `\b74\d\d:\s|unreachable 10\.`
	require.Regexp(t, edgeEntryPattern, edge.requireScript(listRouting))

	output, err := c.runEdgeCommand(edge, "red-1", "erase --routes-only")
	require.NoError(t, err, output)
	require.NotRegexp(t, edgeEntryPattern, edge.requireScript(listRouting))
	c.startNode(edge, "edge", "red-1")
	edge.waitUntilReachable("10.2.0.1")
}
