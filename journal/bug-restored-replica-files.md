# Replicas restored as files served stale reads

**Found by** an independent model tester of the replicated store, in three forms.

| Symptom | Cause |
| --- | --- |
| The first replica, restored from a copy older than the others' joins, served alone and then fenced them | It had "heard from every voter" of its own list, which had one. A marker from before the first start did not record its file at all. |
| Two of five restored replicas served without a write whose third holder was down | Each counted the other as a witness. So did a replica whose marker was deleted. |
| After `cp -a` over the existing directories, a deleted token worked | A copy was recognized by its inode, which `cp` keeps when it overwrites |

**Fix.** A replica with a copied marker is now `recovering`, so no peer counts it. It waits for intact voters of which every majority
includes one, and then votes only for a log as complete as theirs.

| Ways to see a marker overwritten in place | Result |
| --- | --- |
| Its change time | The unit's `chown` changes that before every start |
| Its modification time | `cp -a` restores it with the content |
| A new inode at each start | Misses a copy made since that start |
| An empty file that is renamed to the sequence number after each write | Chosen. A copy leaves the higher name behind, or recreates the file. |

**Cost.** One rename per group commit. Two copies beside a replica that lost
its log no longer serve, and need a restore. The rename made 1 of 300 runs of `tar` on a replica under writes
report a removed file. That copy is as usable as any other, because a missing sequence file also marks a copy.

**Tests.** `verification_test.go` in the store.

## A copy of every voter

A copy from when its replica was the only voter served if no later member and no newer PoP reached it for 7 s. So did copies of all voters of a cluster
that had grown since. They have exactly the inputs of replicas whose files were moved, and later members can write nothing into a copy that was made before them.
Only the operator can tell the two cases apart.

**Fix.** Copies never confirm each other. `controller confirm-files` makes a stopped replica intact. The log and each refusal name the command.

**Cost.** A cluster of one that is moved to another disk or host, or one whose replicas are all moved at once, refuses requests until that command. PoPs keep forwarding.

**Tests.** `TestIsolatedCopyOfASoleVoterServesNoStaleRead`, `TestIsolatedCopiesOfAllFormerVotersServeNoStaleRead` and `TestMovedSoleReplicaServesAfterItsFilesAreConfirmed`.

## Copies beside an outdated voter

An independent model tester of that fix stopped one of three replicas, grew the cluster to five, and restored the other two from earlier copies. The three served a stale read and accepted a write.

**Cause.** One intact voter sufficed if all the voters that it knew were reachable. It had missed the change of members too.

**Fix.** A file copy always needs an intact voter of every majority.

**Cost.** If over half of the voters are moved at once, enough of them need `controller confirm-files` that half are intact. Two of three replicas that come from file backups need a restore from the third.

**Tests.** `TestCopiesBesideAnOutdatedVoterServeNoStaleRead`. `TestClusterServesAfterAllFilesWereMoved` now requires refusals until half of the replicas are confirmed.
