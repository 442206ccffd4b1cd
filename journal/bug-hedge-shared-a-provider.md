# Both copies took one provider during the hold-down of their egress

- **Found by:** an independent model tester of the core.
- **Symptom:** 8 s after the egress PoP's second restart, a provider's failure cost `trading` 2 to 30 packets.
- **Cause:** a hold-down is a doubt, so a hedge replaced the planned second copy. Its list names no providers, so each hop took the best one, that of the first copy.
- **Fix:** while the first copy's route works, such a hedge carries a substitute provider that the first copy does not use. Hops without a planned provider prefer it.
- **Rejected:** writing providers into the list, which would then belong to no epoch. A third copy, which an edge in quarantine drops with the others.
- **To the site's other PoP:** such a hedge took the first planned route with its providers, and lost 7 packets. Of a PoP's equally healthy routes, it now prefers one that
  shares no provider with the first copy. If all share one, [it still does](bug-two-copies-in-a-second-failure.md).
- **Cost:** the hedge may be slower.
- **Tests:** `TestTwoCopiesStayIndependentAfterTheirEgressHasRestartedTwice`, `TestHedgeToTheOtherPoPOfASiteAvoidsTheProviderOfTheFirstCopy`.
