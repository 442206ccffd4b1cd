# Two-copy classes lost packets of new flows, and with one route

- **Found by:** independent model testers of routing and of a record of deliveries.
- **Symptom:** when a provider failed, short trading flows lost 6 to 27 packets. With only one route to a PoP, the death of one of its
  members lost 13.
- **Cause:** the edge duplicated a packet only after a hint for its flow. The ingress sent a second copy only if the epoch had a second route.
- **Fix:** the PoP's status lists the DSCPs of the tenant's two-copy rules, and the edge duplicates a flow with such a DSCP until it has a
  hint. For other rules, the first hint covers all flows to that address for an hour. Without a second route, both copies take the first
  one if any of its later PoPs has several members.
- **Rejected:** duplicating the start of every flow, which doubles short flows. Sending the rules to the edge, which holds no policy.
- **Cost:** a wrong guess doubles a flow on the access link for one round trip. A single route carries two-copy traffic twice.
- **Open:** under a rule without a `dscp` selector, or with one that includes 0, the first round trip to each address has one copy on the access link
  (`TestFirstPacketsUnderATwoCopyRuleWithoutDSCPLoseNothing`, marked as expected to fail).
- **Tests:** `TestNewTwoCopyFlowsLoseNothing`, `TestTwoCopiesOnOneRouteSurviveAnEgressMember`.
