# A second restore made a revoked key valid

**Found by** an independent model tester of the [fix for second restores](bug-second-restore-revokes-valid-nodes.md), which caused it.

**Symptom.** The newest edge was revoked under 0.2.0. Version 0.3.0 restored a backup from before its join, and then one from after it. The edge worked again.

**Cause.** A revision of 0.2.0 does not list the assigned node IDs, so nothing in it shows that IDs above its highest were revoked. A backup that has such a
node can infer that from its own revision. The first backup could not, and the PoPs then discarded the old revision. After `--force` they discarded it without any adoption.

**Fix.** The lineage keeps the number and highest node ID of the adopted revision, so that any later restore makes the same inference. The state keeps
its backup's revision for the PoPs that connect late. A forced restore revokes none of its own nodes, but records the other revocations.

**Rejected.** Counting every higher ID as revoked: one outdated PoP would revoke valid nodes.

**Cost.** Up to 16 bytes in each update.

**Tests.** `TestRevocationOfTheNewestNodeSurvivesRestoresOfOlderBackups`, `TestLatePoPRevokesTheNewestNodeAfterItsObjectChanged`,
`TestOutdatedPoPRevokesNoLaterNodeInASecondRestore`.

## A router that was enrolled again

An independent model tester of the operator's tools restored an old backup, enrolled a WireGuard router again, revoked it, and restored a newer backup. The router's key worked: it is the only
kind of key that survives an enrollment, and the revocation had hit its second node ID.

**Fix.** A restored cluster [records the key of each enrollment](bug-second-restore-revokes-valid-router.md), so the next restore revokes that key under any node ID. This also covers the routers that
version 0.2.0 enrolled without a mark, and two restores that select the same generation.

**Tests.** `TestRouterThatWasEnrolledAgainAndRevokedStaysRevoked`, `TestUnmarkedRouterThatWasEnrolledAgainStaysRevoked`, `TestRouterStaysRevokedInARestoreOfTheSameGeneration`.
