# An edge's routes stayed wrong while it was ready

- **Found by:** independent model testers of edges and of field conditions.
- **Symptom:** total loss after a transient default route on the LAN, a deleted nexthop object, a changed `tun.name` or a renamed device. A
  reverse-path filter in nftables dropped all IPv6 of the LAN.
- **Cause:** an interface stayed an uplink for good. The edge did not subscribe to nexthop events, kept no record of its previous name, and
  found its device only by name. The filter takes an IPv6 `throw` route for a refusal.
- **Fix:** an interface that was a LAN first becomes one again; for any other, the refused route makes the edge unready. The edge subscribes
  to nexthops, stores the name in the credentials directory, and renames its device back. Rules look up the IPv6 LAN prefixes before any
  `throw` route.
- **Cost:** beyond 256 separate IPv6 LAN prefixes, the rest still meet a `throw` route.
- **Tests:** `TestOnlyFormerLANRecoversFromDefaultRoute`, `TestDeletedNexthopAndRenamedDeviceAreNoticed`,
  `TestRestartingEdgeReleasesNothingAndLeavesNothing`.
- **Failed attempt:** requiring a pass to have seen the LAN before its default route. Both can appear within one pass, so the metric decides too.
