# A drain took silence for safety

**Found by** an independent model tester of the operator tools.

**Symptom.** A drain was safe to stop while a member without a controller carried the traffic, or while the PoP forwarded in a region that was cut off.

**Cause.** A PoP's report omits late members, and the drain took its sum as complete. A PoP that no reporting node reached counted as dead.

**Fix.** Each member must report that it is idle, or be down. Each member of every other PoP must have the drain's routes. A PoP that is down is safe only when other PoPs report all sites that any such PoP may carry.

**Cost.** The drain of a dead PoP does not finish if one of those sites has no other PoP or is offline. The controller cannot tell that from a partition. The command names the sites.

**Tests.** `TestDrainWaitsForAMemberThatDoesNotReport` and `TestDrainOfAnUnreachablePoPNeedsReportsOfItsSites`.
