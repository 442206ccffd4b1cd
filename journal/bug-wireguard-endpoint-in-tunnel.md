# The printed WireGuard file routed its own endpoint into the tunnel

- **Found by:** independent model testers of edges and of field conditions.
- **Symptom:** with another site on 0.0.0.0/1 and 128.0.0.0/1, or on any prefix that covers the PoP, the router lost every packet.
- **Cause:** `wg-quick` adds a route for each of `AllowedIPs`, and exempts the tunnel's own datagrams only for a default route.
- **Fix:** each other prefix is split around every address of the PoP, because the router may roam to any port.
- **Rejected:** a host route to the endpoint needs the router's gateway, which the CLI does not know and DHCP may change.
- **Cost:** up to 32 more entries per covered address, or 128 for IPv6. The router reaches no customer host with one of those addresses.
  `wg-quick` fails with an error if a part equals a subnet of the router outside the site's prefixes.
- **Test:** `TestWireGuardFileRoutesNoPoPAddressIntoTheTunnel`.
