# An intact cluster fenced itself

**Found by** an independent model tester of the replicated store.

**Symptom.** The leader was cut off for a few seconds during a write, and returned. At a later election the cluster logged
`a replica has committed entries that the leader lacks` and refused everything. It took 1 of 603 partitions with fast disks, and 7 of 157
with syncs of 300 ms.

**Cause.** A replica summarized its committed entries by replaying the stored log up to Raft's commit index. That index is in memory, and
rises as soon as the new leader's append arrives. Until the disk had caught up, it covered the old leader's uncommitted entries. A peer
whose contact began in that interval kept the false summary, and acted on it when it became the leader. The same read could race with
the truncation of those entries, which makes Raft's storage panic.

**Fix.** The summary ends at the commit index that was stored together with the entries. No entry below it is ever replaced, which also
ends the race. Using the applied state instead was rejected: after a start, it lags the stored commit index until the log is replayed, so
a real divergence could pass the check.

A fence that 0.2.0 has already logged is not lifted automatically. It does not name the missing entry, so it looks the same as a true one
whose diverged replica was erased since. The way back is a salvaged backup and a restore.

**Cost.** None.

**Test.** `TestOverwrittenEntriesAreNotReportedAsCommitted`; 7 of its 10 timings fail without the fix.
