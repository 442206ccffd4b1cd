package e2e

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The router's tunnel ends on member 0. While that is drained, every sender chooses member 1.
func TestWireGuardSiteBehindMembers(t *testing.T) {
	c := startWireGuardCluster(t)
	c.backbone.requireScript("for i in 41 42; do ip address add 192.0.2.$i/24 dev underlay; done")
	token := c.requireCLI("pop add-member west --address a=192.0.2.41:7401 --address b=192.0.2.42:7401 2>/dev/null")
	c.enrollNode(c.backbone, "pop", "west-1", "join "+token)
	router, senders := c.startRouter("red-1"), []host{c.startEdge("red-2"), c.startEdge("red-3")}
	router.waitForReply("10.2.0.1")
	c.requireCLI("status --wait")
	requireLosslessPings := func() {
		t.Helper()
		for _, sender := range senders {
			// After its last request, ping waits for only two round trips, and reports a later reply as lost. So the kernel counts the replies.
			expectedCount := sender.countEchoReplies() + 20
			output := sender.requireScript("ping -n -c 20 -i 0.01 -M do -s 1392 10.1.0.1")
			require.Regexp(t, `20 packets transmitted, \d+ received, [\d.]+% packet loss`, output, "errors or duplicates")
			for deadline := time.Now().Add(200 * time.Millisecond); sender.countEchoReplies() < expectedCount && time.Now().Before(deadline); {
				time.Sleep(10 * time.Millisecond)
			}
			require.Equal(t, expectedCount, sender.countEchoReplies(), output)
		}
	}
	requireLosslessPings()

	output, err := c.runCLI("pop drain west/0 --timeout 3s")
	require.Error(t, err, output)
	assert.Contains(t, output, "red-1")
	requireLosslessPings()

	c.requireCLI("pop undrain west/0")
	c.requireCLI("pop drain west/1")
	c.stopNode("west-1")
	requireLosslessPings()
}

func (h host) countEchoReplies() int {
	h.t.Helper()
	count, err := strconv.Atoi(h.requireScript("nstat -asz IcmpInEchoReps | awk 'NR == 2 {print $2}'"))
	require.NoError(h.t, err)
	return count
}
