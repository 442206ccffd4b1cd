# Refused changes of the replicas were audited

**Found by** independent model testers of the replicated store and of the operator's tools.

**Symptom.** `replica remove` printed "nothing was changed", and `audit` listed the deletion. The refused join of a tenth replica was
audited too, and used up its token. A concurrent duplicate of a removal got `failed_precondition`.

**Cause.** Each takes two log entries, and the checks came between them.

**Fix.** The checks also precede the first entry. A removal that fails after it has an unknown outcome, and its repetition completes it.
One entry for both was rejected: Raft applies a membership change before the state machine has authorized the command.

Joins that raced for the ninth slot at different replicas still all used up their tokens. Each now holds a lock at the leader from its check until its second entry.
A reservation in the state machine was rejected, because an abandoned join would hold it.

**Cost.** A removal probes the replicas twice. The cluster handles one replica join at a time, and each takes two more round trips to the leader.

**Limit.** The lock does not survive an election. A join that loses the race then needs a new token.

**Tests.** `membership_test.go` in `internal/controller`.
