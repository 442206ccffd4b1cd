# One replica's wrong clock removed valid tokens and accepted expired ones

**Found by** an independent model tester of the store, and confirmed by another with a follower whose clock was 49 h ahead, and
then 1 h behind.

**Cause.** A command had the time of the replica that took it. If that was ahead by a day plus the remaining lifetime of a token,
the token was removed. If it was behind, an expired token could read and write.

**Fix.** Each hello carries its sender's wall clock, and is sent again after a step. A replica uses the median of the voters' clocks. With an
even count it fails closed: the later middle value decides expiry, and the earlier one dates the command. No command has another result, so the rules version stays.

**Rejected.** The time of the previous audit entry is no second source: clients stay on one replica. A time that never
decreases would let one fast clock expire all tokens for good.

**Cost.** One hello every 10 minutes. While a replica knows only two clocks that disagree, it refuses the tokens that have expired on either, also new ones.

**Tests.** `TestOneWrongClockIsOutvoted` and `TestOneReplicasClockNeitherPrunesNorExtendsTokens`.

**Open.** The median is wrong if most clocks are, as in a cluster of one. That replica cannot tell a clock that is 49 h ahead from a stop of 49 h, after
which it must expire tokens. A PoP's clock is no witness, because no PoP may invalidate tokens. `TestFastClockPrunesNoValidToken` and
`TestSlowClockAcceptsNoExpiredToken` show it.

An independent model tester showed the price of failing closed: with one replica down and one clock two days ahead, a restarted replica with the
correct clock refuses new tokens. Two samples cannot show which clock is wrong, and trusting the earlier one would accept expired tokens.
