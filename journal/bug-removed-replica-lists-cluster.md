# A removed replica answered `replica list`

**Found by** an independent model tester of the operator's tools.

**Symptom.** Until the removed replica was stopped, the command showed no leader and two healthy replicas as unreachable.

**Cause.** `GetStatus` answers in every state, so the client tried no other endpoint.

**Fix.** After an answer in the state `removed`, the command asks a replica that serves, and fails if there is none. **Cost.** None.

**Test.** `TestRemovedReplicaDoesNotListTheCluster`.
