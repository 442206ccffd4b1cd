# Old replicas served after a restore

**Found by** an independent model tester of the operator tools.

**Symptom.** One of three replicas was restored, and the other two started before they were erased. They elected a leader, accepted
old tokens, and acknowledged a revocation that never took effect.

**Cause.** A replica stops when it receives a hello of a higher generation. Only the dialing side sends one, and a restored replica has no
members to dial.

**Fix.** A replica that receives a frame of a lower generation dials the sender back. The sender writes `raft.superseded` and stops. That file
also stops later starts, when the restored replica may be unreachable, and an offline backup.

A later tester restored a replica that had been replaced since the backup. It took its former ID, so the old replicas' dials failed before they sent a frame.
A replica that finds another ID at a member's address now sends that one a hello.

Their error advised emptying the data directory, after which they waited forever, because they were no members. It now names the erasure and `replica add`.

**Limit.** An old majority that reaches neither the restored replica, at the address of a member, nor a PoP of the new generation cannot
know of the restore.

**Cost.** A restore on one replica now ends the old cluster even if its majority is intact.

**Tests.** `TestReplicasFromBeforeARestoreStopPermanently`, `TestOldReplicasStopIfTheRestoredOneHasAnotherID`,
`TestOldReplicaStopsIfTheRestoredOneWasReplacedSinceTheBackup`.
