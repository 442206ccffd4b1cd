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

## With one of three replicas down

An independent model tester restarted a replica while one was down and the other's clock was two days ahead. It knew only two clocks, and refused new tokens.
Each hello now also carries the clocks that its sender knows, and a restarted replica takes those that it lacks (`TestOneWrongClockIsOutvoted`). If both restart, nothing shows
which clock is wrong, and trusting the earlier one would accept expired tokens.

## A wrong median

In a cluster of one, a single write with a clock that was two days ahead deleted valid tokens. In rules version 3, a token is removed only if two writes at least a day apart have both seen it
expired. The audit log has their times. After a forward step of any size, tokens are refused, and work again if the clock is corrected within a day (`TestFastClockPrunesNoValidToken`).
The cost is that a quiet cluster lists expired tokens longer. A request that reaches the limit of tokens still removes them by the current time alone.

**Open.** A wrong median that is behind accepts expired tokens (`TestSlowClockAcceptsNoExpiredToken`). Take three commands with the times 0, 2 days and 0. If the second is wrong, the token is
valid at the third. If the third is wrong, it has expired. The replica has the same inputs, so it cannot get both right, and a clock that was behind from the start leaves no evidence at all.
A PoP's clock is no witness, because no PoP may invalidate tokens.

**Failed attempt.** Expiry was judged by the latest time in the audit log. That refused the expired token, but `TestFastClockPrunesNoValidToken` failed: one wrong write ended valid tokens for good.
A running replica could also measure a token's age on its monotonic clock. That was not built, and would not cover a clock that a reboot resets.
