# A restore made a revoked key valid

**Found by** an independent model tester of the operator tools. The late PoPs were a [documented limit](restore-revocations.md).

**Symptom.** The offline backup of a leader that was cut off during a write was restored without `--force`. An edge that the other replicas had revoked worked again.

**Cause.** Revocations were adopted only from a higher revision, and the uncommitted write gave the backup the PoPs' number. They were also adopted only once,
and only from PoPs that the backup knew.

**Fix.** Adoption compares [tracked node IDs](bug-second-restore-revokes-valid-nodes.md) and keys, not revisions. A PoP retains its last configuration from before a
restore, also if a peer replaces it, until the leader has adopted it. A PoP that the backup lacks is asked too: it can deliver only what the cluster signed.

**Rejected.** Waiting for every PoP: a dead one would block the restore.

**Limit.** A key whose revocation only unreachable PoPs hold is valid until one connects.

**Cost.** After a restore, each leader sends each PoP one small query.

**Tests.** `TestRestoreAdoptsRevocationsDespiteUncommittedWritesInTheBackup`, `TestLateRevocationsAreAdoptedUnlessTheRestoreWasForced`,
`TestLatePoPDeliversTheConfigurationThatARestoreSuperseded`, `TestPoPThatJoinedAfterTheBackupIsAskedButReceivesNothing`.
