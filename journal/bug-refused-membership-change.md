# Refused changes of the replicas were audited

**Found by** independent model testers of the replicated store and of the operator's tools.

**Symptom.** `replica remove` printed "nothing was changed", and `audit` listed the deletion. The refused join of a tenth replica was
audited too, and used up its token. A concurrent duplicate of a removal got `failed_precondition`.

**Cause.** Each takes two log entries, and the checks came between them.

**Fix.** The checks also precede the first entry. A removal that fails after it has an unknown outcome, and its repetition completes it.
One entry for both was rejected: Raft applies a membership change before the state machine has authorized the command.

**Cost.** A removal probes the replicas twice. Two joins that race for the ninth place can still both use up their tokens.

**Tests.** `membership_test.go` in `internal/controller`.
