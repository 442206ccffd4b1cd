# A revocation between two restores was lost

**Found by** an independent model tester of the operator's tools.

**Symptom.** A backup from before an edge joined was restored. `revoke site` or `delete site` succeeded. After the restore of a newer backup, the edge worked again.

**Cause.** A revocation was only the absence of a node ID. The first restore had dropped the ID, so the command changed nothing that a later restore could see.

**Fix.** A restored cluster records a digest of each revoked or deleted name, with its highest node ID at that time, in the signed history that the PoPs hold. The command creates a revision even if the object
has no key, so it is acknowledged once a PoP has the record. A restore revokes the earlier keys of those names, unless they have been enrolled again.

**Rejected.** Refusing to revoke an object without a key would not cover deletions, or a backup that has an older key of the node.

**Cost.** After a restore, each revocation or deletion sends the list to every PoP: up to 18 KB.

**Open.** The list keeps the latest 1,024 names (`TestRevocationOfADroppedNodeSurvivesManyOthers`).
A list of bounded size is the same for some two sets of revoked names, so it must revive a key or revoke a valid one.

| Failed attempt | Result after five deletions of 9,000 sites |
| --- | --- |
| No limit | The key stayed revoked. The list had 765 KB, which each revocation sends to every PoP, and the fifth deletion blocked the state machine for 7.5 s instead of 0.4 s. |
| An evicted name counts for all dropped nodes | The key stayed revoked, and a valid router lost its own. |

**Tests.** `TestRevocationOfADroppedNodeSurvivesLaterRestores` and `TestRevocationByNameLeavesALaterKeyValid`.
