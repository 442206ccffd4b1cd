package e2e

import "testing"

// startRouterWithLAN returns the router of red-1, whose first interface is its WAN, and the host 10.1.0.2 on its LAN.
func (c *cluster) startRouterWithLAN() (router, workstation host) {
	router, workstation = c.startRouter("red-1"), newHost(c.t)
	router.addLink("lan up", workstation)
	router.requireScript(`ip address flush dev lo scope global; sysctl -q net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1
		ip address add 10.1.0.1/24 dev lan; ip address add fd00:1::1/64 dev lan nodad`)
	workstation.requireScript(`ip link set wan up; ip address add 10.1.0.2/24 dev wan; ip address add fd00:1::2/64 dev wan nodad
		ip route add default via 10.1.0.1; ip route add default via fd00:1::1`)
	return router, workstation
}

func TestTCPReachesAWireGuardLANWithSmallerMTU(t *testing.T) {
	c := startWireGuardCluster(t)
	router, workstation := c.startRouterWithLAN()
	router.requireScript("ip route change 10.1.0.0/24 dev lan mtu 1300")
	requireDownload(workstation, c.startEdge("red-2"), "10.2.0.1")
}
