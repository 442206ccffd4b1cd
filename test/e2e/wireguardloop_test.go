package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWireGuardSiteWithCoveredPrefixCausesNoLoop(t *testing.T) {
	c := startWireGuardCluster(t)
	c.applyManifest("sites: [{name: red-2, tenant: red, prefixes: [10.0.0.0/8], allow_nested_prefixes: true, pops: [east]}]")
	router := c.startRouter("red-1")
	assert.Contains(t, router.runPing("10.1.0.99"), "No route to host", "the printed file must keep the packet out of the tunnel")

	// A file of an earlier version lacks that route.
	router.requireScript("ip route delete unreachable 10.1.0.0/24")
	router.requirePingOutput("-I 10.1.0.1 10.1.0.99", "Destination Net Unreachable")
}
