# A cut-off member reported for its PoP

**Found by** an independent model tester of configuration changes. With member 0 cut off or newly started, a working PoP and its sites were
shown as down, and accrued unavailable time.

**Cause.** A member that reaches no sibling claims the designated role, and the planner took the paths of the lowest claimant.

**Fix.** A claimant with paths wins, then one that asks for traffic, and only then the lowest. A claimant without paths is also ignored
while an active sibling that does not reach it is about to take over. The choice is the controller's, so it covers members of 0.2.0.

**Test.** `TestAMemberWithoutPathsDoesNotReportForItsPoP`.
