# An offline backup of a damaged log reported success

**Found by** an independent model tester of the operator tools.

**Symptom.** With one flipped bit in `raft.log`, `backup --offline` exited with 0 and replaced a complete backup with one
that lacked 18 of 20 acknowledged tenants.

**Cause.** The log is read up to its first invalid record. A starting replica compares the result with its marker, to tell a torn
write from lost data. The backup ignored the marker. It also did not sync the directory after it renamed the file.

**Fix.** The backup makes the same comparison, and fails with the reason. `--salvage` saves the valid prefix, and only to a new
file. Refusing every invalid tail was rejected: a power loss leaves one without losing anything. The directory is synced; no test
covers that call.

**Cost.** A replica without its marker needs `--salvage`, even if its log is complete.

**Test.** `TestOfflineBackupOfDamagedReplicaRequiresSalvage`.
