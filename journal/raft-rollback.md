# Replicas that return with an empty or old disk

## Problem

A write is on replicas A and B. A is rolled back and B is down. In plain Raft, A and C elect a leader without
the write. Yet A and C must elect one when A merely restarted, and A's data directory cannot tell the two apart.

## Options

These were rejected by counterexample, not by trial.

| Option | Why not |
| --- | --- |
| Catch up from a leader after every start | Nobody votes after a full restart |
| Wait for all replicas after a start | An intact majority cannot restart while one is down |
| Rejoin under a new ID | A rollback must first be detected; also needs a new certificate |
| A marker saved periodically | Misses the last writes, which is the case above |
| Peers' records alone | C may never have heard of the write |
| A marker of the log's current end | Raft truncates logs, so an intact replica can fall below a peer's record of it |

Chosen: a marker of the highest entry ever stored, with the term and vote, synced after the log and before every
acknowledgement. Its cost is in `raft-library.md`. Since it holds the vote, a recovering replica can safely
acknowledge what it stores; only votes and answers wait. No separate procedure picks "the most complete log":
with a damaged minority, the intact majority elects it anyway.

Peers' records lag, so they prove a rollback but do not bound it. Catching up only to the record would lose the
write above. A replica whose marker is missing or proven old therefore takes the highest position among enough
voters that every majority includes one.

The fence that a PoP triggers is a log entry, so it holds on every replica and across restarts. It follows a
linearizable read, so that a lagging replica raises no false alarm.

## Evidence

`TestRandomFaults` ran 400 seeds of 80 overlapping faults: 1.59 million operations and 518,000 applied writes,
with no lost, repeated or refused-but-applied write, and every history linearizable. It does not roll back
markers or change the membership; named tests cover those. Its first version reported 2 of 8 histories as not
linearizable. The fault was in the test: its closing write was missing from the history, which left a gap when
a write with an unknown outcome was applied after it.

Fourteen guards were then removed one at a time. Thirteen removals failed a test, and a test was added for the
last (the term in each entry). The eight default random seeds caught only four of them, so the named tests are
not redundant.

## When the marker is rolled back too

With A reverted whole and B down, A and C served without the write, and the PoPs' check came only after they had subscribed to
a leader that was already answering. When B returned, Raft's own shortcut (an append below the commit index is acknowledged
unread) hid the conflict, and B's reads timed out.

| Option | Result |
| --- | --- |
| Other default directories | No path is on another volume by default, and a VM snapshot takes both. Moving the credentials would also move the documented `admin.yaml`. |
| Bind the marker to the kernel's boot ID | Detects a reverted VM, but also every reboot: after a power failure, one dead replica would stop the cluster |
| Bind it to its inode and creation time | Chosen; it covers restores of files. A copy is not treated as lost, since moving every replica's files would then stop the cluster for good. It has to hear from intact voters, or to be [confirmed](bug-restored-replica-files.md#a-copy-of-every-voter). |
| Delay requests until the PoPs have reported | A replica that never restarted would still answer. Votes are delayed instead. |
| Compare logs by term and index | Fails if C was the leader: A forgets the term in which it elected B, and A and C elect in that term again. Each term therefore has the hash of its first entry. |
| A hash chain over all entries | Snapshots of 0.1.0 have none, so replicas would start it at different indexes |
| B relabels its log so that it wins the election | Invents a term that another leader may get |
| B proposes its lost entries again | They may be compacted, and a half-finished replay is a state that never existed |
| B proposes its whole state, on condition that no write followed the fork | Chosen: one ordinary entry |
| Merge conflicting histories | Two writes share a revision number and may share IDs. Service stops and both logs are kept. |

Twelve cases (which replica led, 0 or 2 further erased elections, 1 or 10 lost writes) recover in 0.95 to 1.95 s of virtual time, with
and without a PoP. Two faults showed in their first runs. The leader's periodic frames are its heartbeats, so holding those back also
withheld the notice that B needed, and the repair never finished. And a write that checked the PoPs' witnesses on arrival then
waited for the election, during which the witness came, and was applied; the check is now where the write is sent to the leader.
Five replicas with round trips of 300 ms, two of which return, take 4.8 to 8.8 s.
48 seeds of `TestRandomFaults` reported no divergence falsely.

## Open

- If a volume snapshot is reverted and no reachable replica or PoP saw the write, reads are stale until B returns.
- If the erased terms had elections but no write, A and C then accept writes, and B wins the next election, nothing conflicts
  but the cluster stops as if it did. Discarding B's log there could leave no intact majority. A test later confirmed
  this; `bug-reverted-volume.md` has the fix.
- In the lab, a replica restarted with an empty disk served again after 2.3 to 2.6 s, and one with an old disk
  after 1.8 s. The empty one knows no addresses and waits for its peers to redial. Keeping the membership in the
  marker would let it dial first.
