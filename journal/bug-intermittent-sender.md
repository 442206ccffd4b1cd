# An intermittent sender took a port with bulk to 98%

**Open for the first two bursts of a sender.** Found by an independent model tester of the forwarding core.

**Symptom.** Bulk from one PoP filled an inbound port of 20 Mbit/s. Another sent 10 Mbit/s of `default` for 1 s of every 4.3 s, and windows of 1 s reached 98%.

**Cause.** The demand expired 2 s into each pause, and bulk got the port back.

**Fix.** The planner remembers the peaks of latency demands that rise and fall repeatedly, and the solver keeps bulk out of that capacity.

**Why not a faster reaction.** A port at 82% that a burst fills passes 85% of a window after 170 ms. The receiver must measure the rise and reach the sender of the bulk in that time,
which a round trip alone can take. So only a reserve holds the limit. The first two bursts, which establish the period, have none: a reserve for every
possible sender would leave bulk nothing.

**Cost.** Bulk does not get the capacity between bursts: in the test, it has 35% of the port where it had up to 82%. A reserve lasts up to 15 minutes after the last burst, and two
failovers within 5 minutes create one too. Bursts of several pairs that coincide and exceed three quarters of a link's spare capacity are not covered, nor are periods over 5 minutes.

**Tests.** `TestLimitHoldsBesideAnIntermittentSender`, `TestBulkLeavesRoomForBursts`, `TestOnlyARecurringPeakIsHeldUntilItExpires`. `TestLimitHoldsAtTheFirstBurstOfASender` is expected to fail.

**A bug of that fix.** An independent model tester of traffic engineering held bulk to 2% of an idle path for 45 s, with two transfers of 0.7 s that filled it.
A burst of over three quarters of a link's spare capacity now gets no reserve, so bulk keeps at least a quarter (`TestTwoShortTransfersStarveNoBulk`).
Such a burst takes its window over 85%, as in 0.2.0. A limit of 10 s on the period was tried first, and gave up the limit for small bursts too.
