# Thousands of IPv6 prefixes stalled the edge's routing

- **Found by:** an independent model tester of the edge. The fix for [a flap of `lo`](bug-edge-guard-gaps.md) had caused it.
- **Symptom:** with 9,000 IPv6 prefixes, a pass took 40 to 80 s, in which a new IPv4 prefix left by the uplink. `edge guard` took 15 s.
- **Cause:** each prefix had a rule, and the kernel walks all rules to add one.
- **Fix:** adjacent prefixes share a rule, and only the widest 1,024 ranges get one.
- **Rejected:** wider rules would refuse addresses that are not the tenant's, in plain use. Adding all rules in the background would make each
  IPv6 packet for the Internet pass 9,000 of them, and still leave the boot unprotected.
- **Second fix:** the ranges beyond those leaked if `lo` went down while the edge was stopped. Each now has a route to a blackhole nexthop object, which the
  kernel keeps in that case.
- **Cost:** one route per such range. After a flap of `lo`, their packets are dropped without an ICMP error until the edge starts.
- **Test:** `TestManyIPv6PrefixesNeedFewRules`.
