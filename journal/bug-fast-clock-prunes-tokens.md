# A fast clock can remove valid tokens (open)

**Found by** an independent model tester of the store, from reading.

**Cause.** Expired tokens are removed by the clock of the replica that takes a write. If that clock is ahead by a day plus the
remaining lifetime of a token, the token is removed. Tokens without an expiry are safe.

**Fix.** None yet. A command carries one replica's time, so a fix needs the clocks of a majority.

**Alternatives.** The time of the previous audit entry is no second witness: clients stay on one replica.

**Cost.** Not applicable.

**Test.** `TestFastClockPrunesNoValidToken`, expected to fail.
