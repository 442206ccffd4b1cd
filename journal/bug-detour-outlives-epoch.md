# A detour outlived its epoch

**Found by** the lab's checker, in random scenario 9136: one packet had a list that its epoch lacks.

**Cause.** A search kept its round of detours for 15 ms, and so used one through a PoP that the new epoch had drained.

**Fix.** A round ends with its epoch. That costs at most one more round of probes at each epoch during a search.

**Test.** `TestSearchUsesNoDetourOfAnEarlierEpoch`.
