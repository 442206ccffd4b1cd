# A revocation between two restores was lost

**Found by** an independent model tester of the operator's tools.

**Symptom.** A backup from before an edge joined was restored. `revoke site` or `delete site` succeeded. After the restore of a newer backup, the edge worked again.

**Cause.** A revocation was only the absence of a node ID. The first restore had dropped the ID, so the command changed nothing that a later restore could see.

**Fix.** A restored cluster records a digest of each revoked or deleted name, with its highest node ID at that time, in the signed history that the PoPs hold. The command creates a revision even if the object
has no key, so it is acknowledged once a PoP has the record. A restore revokes the earlier keys of those names, unless they have been enrolled again.

**Rejected.** Refusing to revoke an object without a key would not cover deletions, or a backup that has an older key of the node.

**Cost.** After a restore, each revocation or deletion sends the list to every PoP: up to 18 KB.

**Open.** The list keeps the latest 1,024 names (`TestRevocationOfADroppedNodeSurvivesManyOthers`). Without a limit, it would delay every later revocation. Revoking all dropped nodes at
the limit would cut off valid ones.

**Tests.** `TestRevocationOfADroppedNodeSurvivesLaterRestores` and `TestRevocationByNameLeavesALaterKeyValid`.
