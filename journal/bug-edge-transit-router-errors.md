# A reverse-path filter dropped the ICMP errors of a LAN router

- **Found by:** a model, while reading the edge's rules. The refusal of [unknown prefixes](bug-edge-guard-gaps.md) had caused it.
- **Symptom:** with `rp_filter`, the kernel refused packets for other sites from a router on a transit network outside the tenant's prefixes. That includes its
  *fragmentation needed*.
- **Cause:** the filter looks up the source like the destination of a decrypted packet, and the edge refused those outside the site's prefixes.
- **Fix:** the subnet of each LAN gateway gets a rule.
- **Limit:** the filter still drops the errors of a router further inside, if its address is on no LAN route that overlaps the tenant's prefixes.
- **Cost:** two rules per transit network.
- **Test:** `TestRouterOnTransitNetworkPassesReversePathFilter`.
