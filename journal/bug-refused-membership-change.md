# Refused changes of the replicas were audited

**Found by** independent model testers of the replicated store and of the operator's tools.

**Symptom.** `replica remove` printed "nothing was changed", and `audit` listed the deletion. The refused join of a tenth replica was
audited too, and used up its token. A concurrent duplicate of a removal got `failed_precondition`.

**Cause.** Each takes two log entries, and the checks came between them.

**Fix.** The checks also precede the first entry. A removal that fails after it has an unknown outcome, and its repetition completes it.
One entry for both was rejected: Raft applies a membership change before the state machine has authorized the command.

**Cost.** A removal probes the replicas twice. A replica handles one replica join at a time.

**Open.** Joins that race for the ninth slot at different replicas can still all use up their tokens (`TestJoinsThatRaceAtDifferentReplicasUseUpOneToken`). Serializing them
fixed only the race at one replica. The state machine does not know the members, so a full fix needs a reservation there, which an abandoned join would hold.

**Tests.** `membership_test.go` in `internal/controller`.
