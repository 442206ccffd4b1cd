# A second restore revoked valid nodes

**Found by** an independent model tester of the operator tools.

**Symptom.** After an old backup was restored by mistake, the restore of the current one revoked every node that had joined between the two.

**Cause.** A higher generation was taken for a descendant of the backup, and absence from it for a revocation.

**Fix.** Each signed revision lists the node IDs that its history tracks. A node is revoked if its ID is tracked and absent. A restore stops tracking the IDs that
it skips, except those that the PoPs prove revoked, so a revocation also survives the mistaken restore.

**Rejected.** A list of revoked IDs grows without bound, and existing clusters have none.

**Limits.** A revision carries at most 256 untracked ranges; the nodes of shorter ones count as revoked. So do those that a restore by 0.2.0 dropped.

**Cost.** A few bytes in each update, and at most 6 KB.

**Test.** `TestRestoreAfterTheWrongBackupRevokesExactlyTheRevokedNodes`.
