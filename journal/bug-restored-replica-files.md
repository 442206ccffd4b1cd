# Replicas restored as files served stale reads

**Found by** an independent model tester of the replicated store, in three forms.

| Symptom | Cause |
| --- | --- |
| The first replica, restored from a copy older than the others' joins, served alone and then fenced them | It had "heard from every voter" of its own list, which had one. A marker from before the first start did not record its file at all. |
| Two of five restored replicas served without a write whose third holder was down | Each counted the other as a witness. So did a replica whose marker was deleted. |
| After `cp -a` over the existing directories, a deleted token worked | A copy was recognized by its inode, which `cp` keeps when it overwrites |

**Fix.** A replica with a copied marker is now `recovering`, so no peer counts it. It waits for intact voters of which every majority
includes one, and then votes only for a log as complete as theirs. If too many are copies for that, they wait for every voter, for the
PoPs, and 7 s for members that they do not know of.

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

**Fix.** Copies need at least one intact voter. `controller confirm-files` makes a stopped replica intact. The log and each refusal name the command.

**Cost.** A cluster of one that is moved to another disk or host, or one whose replicas are all moved at once, refuses requests until that command. PoPs keep forwarding.

**Tests.** `TestIsolatedCopyOfASoleVoterServesNoStaleRead`, `TestIsolatedCopiesOfAllFormerVotersServeNoStaleRead` and `TestMovedSoleReplicaServesAfterItsFilesAreConfirmed`.
