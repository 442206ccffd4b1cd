# The kernel chose the interface of a LAN route

- **Found by:** independent model testers of edges and of field conditions.
- **Symptom:** after the LAN was down for 2 s, a `lan_routes` route led to a PPPoE-style uplink, or to the TUN device, for good. An IPv6 one
  never installed, a longer prefix of the site hid one, and two for one prefix replaced each other 47 times a second.
- **Cause:** the route had no interface, and the comparison ignored the one that the kernel chose. The planner added these routes without
  regard to the others.
- **Fix:** the planner resolves the gateway among the on-link LAN routes and installs the route with that interface and `onlink`. Without
  one, the prefix is refused and the edge is not ready. Longer prefixes of the site inherit the gateway. Addresses of the device have no
  route in the main table.
- **Cost:** a gateway on an uplink with a subnet wider than /24, and without an address of the site, needs a host route.
- **Tests:** `TestLANRouteNeverLeavesLAN`, `TestLANRoutesInstallAfterGuardAndCoverLongerPrefixes`, `TestLANRouteOfEdgeWithOneInterface`.
