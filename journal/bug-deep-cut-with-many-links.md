# A deeply cut port with many links exceeded 85%

**Found by** sweeps of random cuts in virtual time, in 1 of 1,800. With 28 links, a cut from 16 to 2 Mbit/s and no controller, 5 of 6 runs had seconds at 88 to 109%.

**Cause.** The bound and the limit were right. But each link may exceed its rate grant, and that did not shrink with the port: by 50 kbit/s to keep slow flows alive,
and by a burst of up to 8 datagrams. All links take that burst together when their hold-downs end.

**Fix.**

| Change, cumulative | Runs with a second over 85% |
| --- | --- |
| The receiver divides a fifth of its limit among the links for slow flows | 2 of 3 |
| A reduced inbound port leaves about a datagram a second per loaded link | 4 of 9 |
| A policer under 480 kbit/s holds as little as a quarter of the burst | 1 of 17, at 92% |
| Idle links divide the spare rate among them, instead of getting an eighth each | 0 of 30, at most 67% |

**Cost.** That port carries about 50% instead of 65%. With up to 6 links, the margin of a deep cut is as before.

**Not taken.** [A constant slack](shared-overflow.md#a-constant-slack) on shared links. The limit that follows the bound has ended the misses after small cuts, and slack alone did not help here.

**Open: throughput.** Where 85% and throughput conflict, the limiter gives up throughput. So these floors are expected to fail in some runs, and each has a lower one that must hold:

| Case | Floor | Measured |
| --- | --- | --- |
| Mean after a cut of a shared link | 65% | From 46%, mostly with under 6 Mbit/s left. Shares and rate grants take seconds to follow flows that move. |
| A second on a shared link without the LAN | 70% | 65% in 2 of 48 runs, probably from a false estimate |
| The limit after an overflow, as a fraction of the bound | 80% | 79%, less the margin for bursts |

In a trace of seed 7, the worst, one member had all the traffic after the cut. About 12 s later, flows returned to the other members, whose shares and rate grants were those of
idle links. The divided rate grant, about 100 kbit/s, was under the load from which a path gets a share of the port, so some paths stayed at it.

That load is now at most 50 kbit/s on a deeply cut port, and the lower threshold of a busy port also applies to a divided one. The mean of seed 7 went from 61% in 6 runs to 65% in 24,
and its worst run still has 46%. What remains takes about 3 s: an idle rate grant is 0 while the last second's peak was at the limit, and a sender does not report what its grant refuses.

**Tests.** `TestLimitHoldsAfterADeepCutOfAPortWithManyLinks` and `TestSmallRateGrantAdmitsFewDatagrams`, and `TestPathOfADeeplyCutPortOutgrowsTheRateGrantOfAnIdleOne`. For the floors: `TestRandomCapacityCutsWithMembers`, `TestMembersFillAndShareALink` and `TestLimitAfterAnOverflowIsCloseToTheBound`.
