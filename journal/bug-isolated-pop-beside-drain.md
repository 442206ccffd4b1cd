# Beside a drained PoP, an isolated one stayed ready, and `trace` called a working flow broken

**Found by** an independent model tester of the operator tools, as a regression of the fix for two PoPs.

**Cause.** Any unreachable drained PoP counted as stopped, so one of three PoPs that lost both others took itself for one of two halves.
`trace` did not know that such a PoP diverts the flow, and took its answer.

**Fix.** A drained PoP that was lost within 3 s of an undrained one still counts. A PoP that would divert a traced flow yields to the site's other PoP.

**Cost.** If a drained PoP is stopped just as the only other one fails, the third is not ready, as in 0.2.0.

**Tests.** `TestPoPThatLosesADrainedNeighborWithAllOthersIsNotReady` and `TestTraceFollowsADivertedFlow`.
