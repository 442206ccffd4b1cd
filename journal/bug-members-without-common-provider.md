# A PoP without a direct path sent to a stopped member

- **Found by:** an independent model tester that checked a record of packets.
- **Symptom:** after a rolling restart or a member's death, new flows from a PoP without a common provider lost their first round trip, also `trading`.
- **Cause:** only a direct status ended a member's wait after its undrain or announced its death, and such a PoP gets none.
- **Fix:** the designated member sends the eligible members through a transit PoP, at each change and every 5 s. That notice also ends the wait.
- **Cost:** one datagram every 5 s to each member without a direct path.
- **Test:** `TestIdlePoPWithoutACommonProviderFollowsTheMembers`.
