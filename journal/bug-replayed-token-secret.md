# A deleted token read the secret of its replacement

**Found by** an independent model tester of tenant isolation. After a rotation, the old token repeated its `CreateTokens` and got
a live admin secret.

**Cause.** The API returned a stored result before the authentication error, so that a token can repeat its own deletion.
`CreateTokens` then derived the secrets again.

**Fix.** The state machine marks a replay, and `CreateTokens` then authenticates the caller behind a read barrier. The mark also
covers a stale follower that proposes the duplicate. Replays of `Apply` and `DeleteToken` hold no secret and have no effect, so
they stay. The Go client keeps reporting `Unknown` if such a rejection follows an unanswered attempt.

**Cost.** One read barrier for each repeated `CreateTokens`.

**Test.** `TestDeletedTokenCannotReplayTheSecretOfItsReplacement`, `TestRejectedRetryDoesNotHideUnknownOutcome`.
