# Three ways around the edge's rules

- **Found by:** independent model testers of edges and of field conditions.
- **Symptom:** cleartext left by the uplink with an ISP's 10.0.0.0/8 route after `edge guard`, over IPv6 after `lo` flapped while the edge
  was stopped, and from the host's site address to a tenant address that a PoP also has.
- **Cause:** one rule accepted any route of the main table over 6 bits. Unreachable IPv6 routes belong to `lo`. The exemption of the PoPs
  preceded the selection of site traffic.
- **Fix:** the main table is consulted per prefix, with that prefix's length as the minimum. Rules repeat the IPv6 refusals. The early
  exemption applies only to the tunnel's own source addresses. The priorities keep their range and their jump targets, so the rules of 0.2.0
  are replaced in place.
- **Rejected:** routes to a blackhole nexthop object survived the flap in a trial, but they return no ICMP error and the netlink library
  lacks them.
- **Cost:** an IPv6 packet that goes straight to the Internet passes one rule per IPv6 prefix of the tenant. A decrypted packet for a prefix
  that the edge has not learned yet is refused.
- **Tests:** `TestWiderRouteOfUplinkTakesNoPacketOfTenant`, `TestIPv6StaysClosedAfterLoopbackFlap`,
  `TestSiteTrafficToAddressOfPoPTakesOverlay`.
