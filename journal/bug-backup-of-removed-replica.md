# The offline backup of a removed replica replaced a good file

**Found by** an independent model tester of the operator's tools.

**Symptom.** `backup --offline` on a removed replica exited with 0. The file lacked every write since the removal.

**Cause.** The command did not check the membership. Nor would the log always show the removal, which a replica can learn from a peer's hello.

**Fix.** A replica records the state `removed` in its marker. The command then fails, unless it has `--salvage`.
A tester of that fix found that a replica which was unreachable at its removal never learned of it. Its former peers now answer its frames with the membership.

**Limit.** A replica that has reached no member since its removal, or ran only 0.2.0, has no such record. Its backup is as old as that of any stopped replica.

**Cost.** One sync at the removal.

**Tests.** `TestOfflineBackupOfARemovedReplicaIsIncomplete` and `TestReplicaLearnsOfARemovalThatItMissed`.
