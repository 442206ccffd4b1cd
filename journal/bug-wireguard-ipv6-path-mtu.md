# A WireGuard router on an IPv6 line with a small MTU got no full-size packet

- **Found by:** an independent model tester of the clients. No release had it.
- **Symptom:** with an MTU of 1,492 on the router's line, TCP to the router stalled, and no counter showed it.
- **Cause:** [sockets ignore the path MTU](bug-cached-path-mtu.md). WireGuard datagrams share them and have no size probes, and IPv6 routers do not fragment.
- **Fix:** the sockets of an IPv6 port cache the path MTU without using it (`IPV6_PMTUDISC_PROBE`). One more socket on that port uses it,
  and sends the WireGuard datagrams and those that exceed the interface's MTU.
- **Rejected:** the kernel's default on all IPv6 sockets, which fragments size probes again.
- **Cost:** one descriptor per IPv6 port, and a failed system call for each datagram that exceeds the interface's MTU.
- **Test:** `TestIPv6PathMTUAppliesOnlyToMessagesThatUseIt`, as root.
