# A replica of an older release became a voter

**Found by** an independent model tester of the operator's tools.

**Symptom.** A host with 0.2.0 joined a cluster of one. It exited at every start, and the cluster had no majority.

**Cause.** The leader promoted a learner once it had stored the snapshot, which it does before it fails to apply it.

**Fix.** A learner is promoted only if it reports the cluster's rules version. **Cost.** None.

**Test.** `TestIncompatibleLearnerIsNotPromoted`.
