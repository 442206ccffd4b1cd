# Beside a replica of 0.1.0, a plain join evicted a running edge

**Found by** an independent model tester of the operator's tools.

**Cause.** The state machine skips that check under the first rules.

**Fix.** The API makes the check before it proposes the join.

**Cost.** One read barrier per join during that upgrade.

**Test.** `TestJoinEvictsNoEdgeUnderTheFirstRules`.
