package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWireGuardSiteWithCoveredPrefixCausesNoLoop(t *testing.T) {
	c := startWireGuardCluster(t)
	c.applyManifest("sites: [{name: red-2, tenant: red, prefixes: [10.0.0.0/8], allow_nested_prefixes: true, pops: [east]}]")
	router := c.startRouter("red-1")
	assert.Contains(t, router.runPing("10.1.0.99"), "connect: Network is unreachable", "the printed file must keep the packet out of the tunnel")

	// A file of an earlier version lacks that rule.
	router.requireScript("ip rule delete to 10.1.0.0/24 unreachable")
	router.requirePingOutput("-I 10.1.0.1 10.1.0.99", "Destination Net Unreachable")
}

func TestWireGuardFileKeepsAWiderLANRoute(t *testing.T) {
	c := startWireGuardCluster(t)
	router := c.startRouter("red-1")
	router.requireScript(`wg-quick down wg0; ip link add core up type veth peer name core-peer; ip link set core-peer up`)
	expectedRules := router.requireScript("ip rule; ip -6 rule")
	c.applyManifest("sites: [{name: red-1, tenant: red, prefixes: [10.1.0.0/24, 'fd00:1::/64'], allow_nested_prefixes: true, pops: [west]}]")
	c.applyManifest("sites: [{name: red-2, tenant: red, prefixes: [10.0.0.0/8, 10.1.0.128/25, 'fd00::/16'], allow_nested_prefixes: true, pops: [east]}]")
	c.installWireGuardFile(router, "red-1")
	router.requireScript("wg-quick up wg0; ip link delete wg0; while test -e /run/wireguard/wg0.sock; do sleep 0.02; done; wg-quick up wg0")
	for address, prefix := range map[string]string{"10.1.0.99": "10.1.0.0/16", "fd00:1::99": "fd00:1::/48"} {
		assert.Contains(t, router.requireScript("ip route get %s 2>&1 || true", address), "unreachable")
		assert.Contains(t, router.requireScript("ip route add %s dev core; ip route get %s", prefix, address), "dev core")
	}
	assert.Contains(t, router.requireScript("ip route get 10.1.0.200"), "dev wg0", "a nested site")
	router.requireScript("wg-quick down wg0")
	assert.Equal(t, expectedRules, router.requireScript("ip rule; ip -6 rule"))
}

func TestWireGuardRouterSendsFromItsLANAddress(t *testing.T) {
	c := startWireGuardCluster(t)
	c.startEdge("red-2")
	router := c.startRouter("red-1")
	router.requireScript(`wg-quick down wg0; ip address flush to 10.1.0.1
		ip link add core up type veth peer name core-peer; ip address add 10.1.0.1/24 dev core; wg-quick up wg0`)
	require.Contains(t, router.requireScript("ip route get 10.2.0.1"), "src 10.1.0.1 ")
	router.waitForReply("10.2.0.1")
	assert.Contains(t, router.requireScript("ip link delete core; ip route get 10.2.0.1"), "dev wg0", "the route must outlive the address")
}
