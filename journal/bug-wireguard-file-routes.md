# The printed WireGuard file chose no source address

- **Found by:** an independent model tester of the clients.
- **Symptom:** a router whose first interface was its WAN sent from that address, so the PoP dropped its own packets and its [ICMP errors](bug-wireguard-icmp-source.md).
- **Cause:** for a tunnel without an address, Linux takes the first IPv4 address of any interface.
- **Fix:** a hook adds a copy of each IPv4 route of the tunnel, with an address of the router in the site as its source.
- **Rejected:** changing the routes in place. The kernel removes them with the address, and the packets would then take the uplink.
- **Limit:** the address must exist at `wg-quick up`. Masquerading to the tunnel still needs an `Address` line.
- **Cost:** two routes per IPv4 prefix.
- **Test:** `TestWireGuardRouterSendsFromItsLANAddress`.
