# The printed WireGuard file hid a wider LAN route, and chose no source address

- **Found by:** an independent model tester of the clients.
- **Symptoms:** a router with the LAN 10.7.0.0/24 and the prefix 10.7.0.0/25 lost that part of its LAN if another site covered it. A router whose first
  interface was its WAN sent from that address, so the PoP dropped its own packets and its ICMP errors.
- **Cause:** the unreachable route [against a loop](bug-wireguard-loop.md) was longer than the LAN's. For a tunnel without an address, Linux takes the first IPv4 address of any interface.
- **Fix:** the unreachable route takes the length of a covering subnet whose interface has an address in the prefix. A hook adds a copy of each IPv4 route
  of the tunnel, with an address of the router in the site as its source.
- **Failed attempt:** rules that accepted any route outside the tunnel. An independent model tester found that they sent decrypted packets to an ISP's 10.0.0.0/8,
  hid the router's policy routes, and could follow the rule of wg-quick. Accepting a route with a gateway also leaked, if the WAN had an address of the site.
- **Open:** a wider route with a gateway, or of an interface that is down or has no address in the prefix, stays hidden, because the file cannot tell it from that ISP's route. The first test's last assertion is expected to fail.
- **Rejected:** changing the routes in place. The kernel removes them with the address, and the packets would then take the uplink.
- **Limit:** the address must exist at `wg-quick up`. Masquerading to the tunnel still needs an `Address` line.
- **Tests:** `TestWireGuardFileKeepsAWiderLANRoute`, `TestWireGuardRouterSendsFromItsLANAddress`.
