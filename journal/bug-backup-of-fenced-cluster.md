# A backup of a fenced cluster replaced the last complete one

**Found by** an independent model tester of the operator tools.

**Symptom.** After a volume was reverted, a periodic `backup` exited with 0 and overwrote the only file with an acknowledged deny
rule. A token whose deletion had been rolled back got the file too, and with it the CA key.

**Cause.** `Backup` skipped the fence on purpose, because the restore that ends a fence needs a file.

**Fix.** `Backup` is an ordinary read, which a fence refuses. So does the offline backup, unless it has `--salvage`. That takes
access to the replica's files, because the tokens of a rolled-back state prove nothing.

Requiring that error on both sides of a conflict showed that the diverged side stores no fence. It now records in its marker that the leader has other writes.

**Cost.** A fenced replica must be stopped for its backup, as it must be for the restore.

**Tests.** `TestHighWaterMarkFencesARolledBackCluster` and `TestConflictingWritesStopServiceAndAreAllKept`. Both used to require the success.
