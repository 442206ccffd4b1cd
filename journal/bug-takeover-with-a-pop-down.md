# A takeover between two edges needs both copies of a packet (partly open)

- **Found by:** an independent model tester of edges, and the model that built two edges.
- **Symptom:** a takeover stopped diverted flows for 3 s, and for as long as a PoP and the previous edge were down.
- **Cause:** the new edge delivers a divergent packet only once it has both copies. The second copy of a diverted flow goes to a PoP that
  discards it, or has no route.
- **Fix:** the active PoP now promises to discard that copy, so the first one is not divergent. It does so for flows that spill, and in a
  split for destinations with two edges.
- **Cost:** in a split, a diverted flow to a site with two edges no longer uses a link of the active PoP that works only one way.
- **Test:** `TestDivertedFlowsSurviveATakeover`.

## Open

While a PoP or member and the previous edge are both down, hedges and copies through two members protect no packet, and the loss of either copy
loses it (`TestTwoCopiesSurviveAMemberAfterATakeoverWithAPoPDown`, marked as expected to fail).

No rule avoids both this and duplicates. Edge N reaches only PoP B. Either PoP A and edge O are dead, or O reaches only A, the backbone is
split between A and B, and a source sends one copy into each part. N and B see the same in both cases, and so do O and A in the mirrored ones. An edge
that is alone must deliver a single copy to protect it, and in the split both would. We keep the promise that no packet arrives twice.
A fix needs a third party that only one side can reach, such as a lease from the controller, on which a takeover must not depend today.
