# A PoP that missed a change of replicas stayed headless

**Found by** an independent model tester of the operator's tools.

**Symptom.** Two of three replicas were replaced while a PoP was stopped. It reached the third, but never the new leader.

**Cause.** Only the leader sent the list of replicas.

**Fix.** Followers send theirs too. It may be old, so a PoP only adds the replicas that it does not know, only while it has no
leader, and stores none of them. **Cost.** One small message per connection.

**Test.** `TestPoPLearnsOfANewLeaderFromAFollower`.
