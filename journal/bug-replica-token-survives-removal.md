# A replica's unused join token survived its removal

**Found by** an independent model tester of the operator's tools. The token then fetched the CA key.

**Cause.** The removal only wrote an audit entry.

**Fix.** It also deletes the token.

**Cost.** Create the token for a replacement of the same name after the removal.

**Test.** `TestReplicaRemovalInvalidatesItsJoinToken`.
