# A reverted volume loses writes while their other holder is down

**Found by** a model's review of the limits in `raft-rollback.md` and the manual, and by an independent model tester's reading of the store.

A write is on c1 and c2. c1 is down, and the volume of c2 is reverted with its marker. c2 and c3 serve without the write until c1 returns.
In five cases, it did not come back even then. Each has a test in the store's `repair_test.go`.

| Case | Fix | Cost |
| --- | --- | --- |
| c1 lost power within 500 ms of the commit, before it had synced its commit index | Every batch is synced, also one with only a commit index | One more sync after a write that no other follows at once |
| Over 256 elections had passed, so c1's log was not compared | The history has 16,384 | Up to 1 MB in each snapshot |
| The state exceeded a command's 64 MiB | An adoption may have 341 MiB, which exceeds the state's limit | None |
| c2 and c3 had rejected a command, which counted as a conflicting write | The leader names its last accepted write. A rejection still counts if it was loaded with a snapshot. | The adoption forgets that rejection's request ID |
| The revert erased only elections, c2 and c3 accepted writes, and c1 won the next election. Nobody could then lead. | c1 votes for a shorter log whose owner has shown that it has every write of c1 | None |

## Open

**Stale reads until c1 returns** (`TestRevertedVolumeCausesNoStaleRead`). The manual's argument holds. Take a second run, in which c1 fails
and c2 stops at the moment of the snapshot, and the write is never made. Every disk and message that c2, c3 and the reachable PoPs see is
the same in both runs. The second has one failed replica and must serve, so the first serves too. Three ways out were considered:

| Option | Why not |
| --- | --- |
| A replica that has rebooted waits for every voter | A power failure that destroys one replica would stop the cluster |
| A write is acknowledged only once a PoP has it | It needs a reachable PoP for every write, and the same one after the restart |
| A counter that a snapshot does not revert, as in a TPM | A virtual machine's is reverted with it |

**A power loss of c1 between the commit and its next sync** (`TestWriteReturnsAfterAPowerLossAtItsCommit`). c1 then has the entry, but
nothing that tells it from an unacknowledged one, which Raft must overwrite. The window is one network delay and one sync. Closing it
needs a second round to a majority before each acknowledgement. That was not tried: writes already resume after up to 2.9 s of the 3 s allowed.

**A lost change of the replicas** (`TestLostMembershipChangeReturns`). An adoption is one ordinary entry, and Raft changes its
members only one at a time. The cluster stays fenced, with both logs, until a restore from c1.

**A rejected command, if c1 then wins an election** (`TestRejectedCommandCausesNoConflict`). c2 and c3 would have to discard that entry,
and service stops until a restore from c1. Letting them discard it was tried and undone: an independent model tester showed that a PoP's
high-water mark can name the entry, and then fenced a cluster that had every accepted write (`TestPoPThatNamesALostRejectionCausesNoFence`).
