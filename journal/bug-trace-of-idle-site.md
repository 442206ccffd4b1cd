# A trace was wrong for an idle site

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** for over 100 s after an idle site's edge was killed, `trace` said `delivered` in both directions. For an idle source, it also started at member 0, whichever the edge used.
- **Cause:** a PoP does not probe an idle edge, so its link stays healthy. Only the status also required that the edge is heard. Of equally idle members, the controller took the first.
- **Fix:** the trace uses the status's rule. If the destination has left its PoP, it follows the flow to the other one, and says that the first packets are lost. A member reports whether the edge prefers it.
- **Cost:** one field in the result, which 0.2.0 ignores. An edge that died in the last 6 s still counts as connected.
- **Tests:** `TestTraceReportsAnIdleSiteWithoutItsEdge`, `TestTraceOfAnIdleSiteNamesTheMemberThatItsEdgeUses`.
