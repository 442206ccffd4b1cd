package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// measureOutage returns for how long the datagrams that were sent during action, and until replies resume, were
// lost. It requires that none is duplicated.
func (s *echoStream) measureOutage(action func()) time.Duration {
	s.t.Helper()
	startIndex := s.waitForReply()
	action()
	time.Sleep(10 * echoInterval)
	endIndex := s.waitForReply()
	time.Sleep(10 * echoInterval)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	require.Equal(s.t, 1, slices.Max(s.replyCounts), "replies to one datagram")
	lost := slices.DeleteFunc(slices.Clone(s.replyCounts[startIndex:endIndex]), func(replyCount int) bool { return replyCount > 0 })
	s.t.Logf("outage of %v", time.Duration(len(lost))*echoInterval)
	return time.Duration(len(lost)) * echoInterval
}

// startEdgeWithKeepalived runs edge index of red-1, with the packaged example, on the bridge of lan.
func (c *cluster) startEdgeWithKeepalived(lan host, index int) host {
	name := fmt.Sprint("edge-", index)
	h, path := c.addUnderlayHost(name), filepath.Join(c.directory, name)
	h.requireScript("ip link set wan down; ip link set wan name isp up")
	lan.addLink(name+" master switch up", h)
	h.requireScript("ip link set wan name lan up; ip address add 10.1.0.%d/24 dev lan; echo 1 > /proc/sys/net/ipv4/ip_forward", 2+index)
	c.enrollNode(h, "edge", name, "join --virtual-address 10.1.0.1 "+c.requireCLI(fmt.Sprint("token join site red-1/", index)))

	example, err := os.ReadFile("../../packaging/examples/keepalived.conf")
	require.NoError(c.t, err)
	config := strings.Replace(string(example), "/usr/bin/vasterline edge status", binaryPath+" edge status --config "+path+".yaml", 1)
	require.NoError(c.t, os.WriteFile(path+".conf", []byte(config), 0o600))
	h.requireScript("mount -t tmpfs tmpfs /run; keepalived --dont-fork --no-syslog --vrrp --use-file %s.conf >/dev/null 2>&1 &", path)
	return h
}

func TestTwoEdgesWithKeepalived(t *testing.T) {
	const holdsAddress = "ip address show dev lan | grep -q 10.1.0.1/"
	// keepalived has seen an edge become ready after checkDelay.
	const checkDelay = 1200 * time.Millisecond
	c, lan := startCluster(t, "keepalived", "nft"), newHost(t)
	lan.requireScript("ip link add switch address 02:00:00:00:00:09 up type bridge mcast_snooping 0; ip address add 10.1.0.9/24 dev switch; ip route add default via 10.1.0.1")
	// A hub's default route must not capture VRRP.
	c.applyManifest("sites: [{name: red-2, tenant: red, prefixes: [10.2.0.0/24, 0.0.0.0/0], allow_nested_prefixes: true}]")
	edges := []host{c.startEdgeWithKeepalived(lan, 0)}
	stream := startEchoStream(c.startEdge("red-2"), lan, "10.1.0.9")
	waitForStandby := func(index int) {
		edges[index].waitUntil(fmt.Sprintf("%s edge status --config %s/edge-%d.yaml | grep -q Standby", binaryPath, c.directory, index))
		time.Sleep(checkDelay)
	}
	stream.requireNoLoss(func() {
		time.Sleep(checkDelay)
		edges = append(edges, c.startEdgeWithKeepalived(lan, 1))
		waitForStandby(1)
		for index, edge := range edges {
			edge.requireScript(holdsAddress)
			c.stopNode(fmt.Sprint("edge-", index))
			c.startNode(edge, "edge", fmt.Sprint("edge-", index))
			waitForStandby(index)
		}

		for _, edge := range edges { // Without VRRP, both hold the address.
			edge.requireScript("nft 'table ip split { chain in { type filter hook input priority 0; ip protocol 112 drop; }; }'")
		}
		edges[1].waitUntil(holdsAddress)
		time.Sleep(time.Second)
		edges[0].requireScript(holdsAddress)
		for _, edge := range edges {
			edge.requireScript("nft delete table ip split")
		}
		edges[0].waitUntil("! " + holdsAddress) // The higher address wins.
	})
	assert.Contains(t, c.requireCLI("status"), "Edges:     3 with version")

	assert.LessOrEqual(t, stream.measureOutage(func() { require.NoError(t, c.processes["edge-1"].Process.Kill()) }), 500*time.Millisecond)
	c.startNode(edges[1], "edge", "edge-1")
	waitForStandby(1)
	assert.LessOrEqual(t, stream.measureOutage(func() {
		edges[0].requireScript(holdsAddress + "; printf 'link set %%s down\\n' lan isp | ip -batch -")
	}), 500*time.Millisecond)
}

func TestBackupSiteTakesOverAPrefix(t *testing.T) {
	c := startCluster(t)
	c.applyManifest(`sites: [{name: red-3, tenant: red, prefixes: [10.3.0.0/24], backup_prefixes: [10.1.0.0/24]}]`)
	owner, client, backup := c.startEdge("red-1"), c.startEdge("red-2"), c.startEdge("red-3")
	backup.requireScript("ip address add 10.1.0.1/32 dev lo; echo 99 > /proc/sys/net/ipv4/ip_default_ttl")
	client.waitUntilReachable("10.3.0.1")
	measureTakeover := func() time.Duration {
		client.waitUntil("ping -n -c 1 -W 1 10.1.0.1 | grep -q ttl=64")
		time.Sleep(time.Second)
		owner.requireScript("ip link set wan down")
		defer func() { assert.Contains(t, client.runPing("10.1.0.1"), "ttl=99") }()
		return client.waitForReply("10.1.0.1")
	}
	first := measureTakeover()
	assert.Contains(t, c.requireCLI("trace red-2 10.1.0.1"), "site red-1 owns the address and is unreachable, so site red-3 gets the flow")

	c.stopNode("controller")
	owner.requireScript("ip link set wan up")
	second := measureTakeover()
	t.Logf("takeover after %v, and after %v without the controller", first, second)
	assert.LessOrEqual(t, max(first, second), 1500*time.Millisecond)
}

func TestSecondHostCannotTakeARunningIdentity(t *testing.T) {
	c := startCluster(t)
	stream := startEchoStream(c.startEdge("red-1"), c.startEdge("red-2"), "10.2.0.1")
	stream.waitForReply()
	other := c.addUnderlayHost("other")
	output, err := other.runScript("cd %s; %s edge join %s --config new.yaml --data-directory new/data --credentials-directory new/credentials",
		c.directory, binaryPath, c.requireCLI("token join site red-2"))
	require.Error(t, err)
	assert.Contains(t, output, "edge red-2/0 has already joined")
	time.Sleep(time.Second) // Start times have a resolution of one second.

	for _, copied := range []struct{ role, name, warning string }{{"edge", "red-2", "site red-2/0"}, {"pop", "east", "pop east/0"}} {
		other.requireScript(`cd %s; cp -a %[2]s %[2]s-copy
			sed -E 's,/%[2]s/,/%[2]s-copy/,; s/192.0.2.3([12]):7401/192.0.2.103:750\1/; /control_listen/d' %[2]s.yaml > %[2]s-copy.yaml`, c.directory, copied.name)
		assert.Less(t, stream.measureOutage(func() {
			c.startNode(other, copied.role, copied.name+"-copy")
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				assert.Regexp(t, "two hosts run as .*"+copied.warning, c.requireCLI("status"))
			}, 15*time.Second, 200*time.Millisecond)
		}), recoveryBound)
	}
	stream.requireNoLoss(func() {
		c.applyManifest("tenants: [{name: green}]")
		assert.Regexp(t, `east +up`, c.requireCLI("status --wait"))
	})
}
