# One replica's wrong clock removes valid tokens and accepts expired ones (open)

**Found by** an independent model tester of the store, and confirmed by another with a follower whose clock was 49 h ahead, and
then 1 h behind.

**Cause.** A command has the time of the replica that takes it. If that is ahead by a day plus the remaining lifetime of a token,
the token is removed. If it is behind, an expired token can write. Tokens without an expiry are not affected.

**Fix.** None yet. It needs the clocks of a majority.

**Alternatives.** The time of the previous audit entry is no second source: clients stay on one replica. A time that never
decreases would let one fast clock expire all tokens for good.

**Cost.** Not applicable.

**Test.** `TestFastClockPrunesNoValidToken` and `TestSlowClockAcceptsNoExpiredToken`, expected to fail.
