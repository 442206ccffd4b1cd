# A packet looped between a WireGuard router and its PoP

- **Found by:** an independent model tester of edges.
- **Symptom:** with another site on 10.0.0.0/8, a packet for an unused address of the router's own site visited the PoP 63 times.
- **Cause:** `AllowedIPs` covered the site's own prefix, and the PoP delivered packets to the site that had sent them.
- **Fix:** the ingress answers such a packet with "no route". The printed file also [refuses](bug-wireguard-file-routes.md) each covered prefix of
  the site, so a packet from another site for an unused address does not return to the PoP either.
- **Cost:** one comparison per packet. With an older file, the PoP still receives that second kind once more, and drops it for its source.
- **Test:** `TestWireGuardSiteWithCoveredPrefixCausesNoLoop`.
