# A replica counted as a working voter although it could not commit

**Found by** independent model testers of the replicated store and of the operator's tools.

| Symptom | Cause |
| --- | --- |
| `status --wait` succeeded 0.3 s after a failed restart, so the documented loop stopped a second replica | A replica counted as reachable for 1 s after its last frame |
| `replica remove` left no working majority beside a stalled disk, or in a partial partition | Frames say nothing of the disk, or of the links between other replicas |
| A replica whose ports had all changed never rejoined, and was listed as a voter | Registering addresses needs an answer, which went to the old ones |
| After "removed replica" over a lossy path, the survivor of two stayed without a majority | The removed leader answered before the survivor knew of the commit |

**Fix.** Both commands now use a probe: a log entry without effect. A voter counts once it reports that entry as synced, and two voters
count as connected once each has heard that from the other. Heartbeats with more flags were rejected: an idle replica does not know that
its disk hangs, and 0.2.0 could not decode them. The first version reported only the latest probe, so overlapping probes starved each other;
reports now hold positions, which only rise.

A removal is acknowledged once a majority of the remaining voters reports its commit. Each replica announces its addresses, and peers dial
those after the registered ones fail, so a copy cannot take the connections of a running original. Without a probe, `status` names a
voter that has lacked a committed entry, or been unable to serve, for 3 s.

**Cost.** One small log entry for each poll of `status --wait`, and two for a removal. A refusal takes 2 s.

**Tests.** `probe_test.go` in the store, and `TestStatusWaitsForAReplicaThatJustStopped`.
