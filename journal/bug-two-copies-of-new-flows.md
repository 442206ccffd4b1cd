# Two-copy classes lost packets of new flows, and with one route

- **Found by:** independent model testers of routing and of a record of deliveries.
- **Symptom:** when a provider failed, short trading flows lost 6 to 27 packets. With only one route to a PoP, the death of one of its
  members lost 13.
- **Cause:** the edge duplicated a packet only after a hint for its flow. The ingress sent a second copy only if the epoch had a second route.
- **Fix:** the PoP's status has a filter that covers the tenant's two-copy rules by DSCP or by port, and the edge duplicates a matching flow until it has a
  hint. The PoP sends the status as soon as the filter changes. For other rules, the first hint covers all flows to that address and port for an hour. A hint for the whole address cost unrelated short flows 11% on a busy line. Without a second route, both copies take the first
  one if any of its later PoPs has several members.
- **Failed attempt:** a filter that covered every rule, with ports modulo 64. An independent model tester showed that a rule for a prefix, or for 64 ports, then doubled all short
  flows, and those lost 50 to 60% on a line at 70% load.
- **Rejected:** sending the rules to the edge, which holds no policy.
- **Cost:** a wrong guess doubles a flow on the access link for one round trip. A single route carries two-copy traffic twice.
- **Tests:** `TestNewTwoCopyFlowsLoseNothing`, `TestTwoCopiesOnOneRouteSurviveAnEgressMember`, `TestFirstPacketsUnderATwoCopyRuleWithoutDSCPLoseNothing`,
  `TestUnrelatedTwoCopyRuleDoublesNoShortFlow`.

## Open

Under a rule that the filter does not cover, the first round trip to each address and port has one copy on the access link (`TestFirstPacketsUnderATwoCopyRuleForAPrefixLoseNothing`,
marked as expected to fail).

In a tenant with backup sites, the first round trip to an address passes one member of the source's PoP (`TestFirstPacketsOfATenantWithBackupSitesSurviveAMember`,
marked as expected to fail). Two members that get the same packet may disagree on whether the owner is down, and neither knows that the other is alive. If each delivers
where it sees fit, the packet [reaches two sites](bug-packet-at-two-sites.md). If both may deliver only to the owner, every first round trip is lost while the owner is down. The
edge therefore uses a second member only once it has a pin for the address.

**Failed attempt:** using the second member without a pin. That test then lost nothing, but `TestSparseTwoCopyFlowsLoseNothingLongAfterABackupSiteChanged` lost packets although no member had failed.
