# Overlapping faults had the wrong cause

**Found by** an independent model tester of the dashboard. Provider c failed for 2 s and then d for 20 s, and the incident said that c was
down for 25 s. A site's move was blamed on a transit PoP.

**Cause.** An incident and each of its sites kept one text, which only a more severe fault replaced.

**Fix.** An incident tracks each subject and state from its first to its last observation, and names the longest first, with their
durations. A site's own fault or PoP outranks a fault on its route. One incident for each subject was rejected, because a regional failure
would become thousands.

**Cost.** An open incident's record holds up to 16 causes.

**Test.** `TestOverlappingFaultsKeepTheirOwnDurations`, `TestALossyPathIsDownOnlyForAsLongAsItWas` and `TestASiteMovesBecauseOfItsOwnPoP`.
