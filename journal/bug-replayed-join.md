# A spent join token returned the CA key

**Found by** an independent model tester of tenant isolation. The spent token of a removed replica, with values that a read-only
token can read, got the CA key and made the replica a member again.

**Cause.** The request ID was the only credential of a repeated join, and the audit log shows it. Nothing checked for a later
removal.

**Fix.** The request ID is the SHA-256 of a secret that the node sends in a header, and a repeated join must show that secret. It
also takes a read barrier before the check for a revocation. A replica is added only while its join is the latest audit entry of
its name. That check runs inside the compare-and-set of the membership, so it cannot race with a removal.

**Alternatives.** Hiding the request ID would not stop the removed node. A signature does not work for an edge, which has only an
X25519 key. A new request field would be refused by replicas of 0.2.0.

**Cost.** A client that sends no such header, as those of 0.2.0, needs a new token if it loses the response to its join.

**Test.** `TestOnlyTheJoinedNodeRepeatsItsJoin`.
