# Incidents omitted sites that had moved

**Found by** an independent model tester of the dashboard. A dead PoP's incident lacked 11 of its 13 live sites, and a site that left a
lossy PoP had "stayed".

**Cause.** Only a site that had lost its primary PoP was checked for a move.

**Fix.** A PoP's fault hits every site that was live on it, and a site on a failed route is checked for a move too.

**Test.** `TestADeadPoPHitsTheSitesThatUseItAsTheirSecondary` and `TestASiteThatLeavesALossyPoPHasMoved`.
