# `trace` called a working flow unreachable during a site move

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a move to two new PoPs, `trace` said `site unreachable` until the edge had connected to one, while the
flow lost nothing through its former PoP.

**Cause.** The leader asked only the assigned PoPs.

**Fix.** It also asks each other PoP that reports a session with the site. That result is taken if the site is sending there, or is
connected to no assigned PoP.

**Cost.** Unless the site is sending to an assigned PoP, the answer may be that of a former one. A trace then waits for one that has just failed as for an assigned one: until its connection ends, for at most 3 s.

**Tests.** `TestTraceFollowsASiteThatStillUsesItsFormerPoP` and `TestTraceOfASiteOnItsAssignedPoPAwaitsNoFormerPoP`.
