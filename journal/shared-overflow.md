# Measuring a cut that several members share

[Summed bounds](delivered-rate.md) have since replaced the discounts.

## Problem

[The first design](shared-capacity.md) let one member measure a shared link. In `TestRandomCapacityCutsWithMembers`, 36 of 96 cuts had a stable
second over 85%. Traces showed two causes:

- An overflow had to last 0.8 s at that one member, so that a surge would not pass for a cut. Meanwhile links went down for their loss, and the base delay
  began to absorb the standing queue. One port got its first estimate after 5 s.
- Lower bounds, which take the other members' load as constant, were up to 24% too high. They raised estimates and ended cuts.

## What was tried

Seeds 0 to 47. A run is not deterministic, and the counts vary by a few.

| Design | Over 85% | Mean under 65% | Healthy links |
| --- | --- | --- | --- |
| Sum the delivered rates of each 250 ms | 11 | 3 | Not run. The sum came after the loss verdicts. |
| Also take any member's first fit at once | 5 | 6 | False estimates after a failover, 53 to 66% |
| Also correct that with tests at 2.3 times the load | 4 | 4 | Seconds at 88 and 92% |
| Instead, throttle each link at once, and sum the rates of the first 150 ms | 11 | 8 | 11 to 18%: members used the sum before it was complete |
| The same, 0.8 s after the overflow began (kept) | 6 | 2 | 81 to 82% |

A single member's fit of an overflow is off by a factor of two, either way. The sums in three surges were 23.8 of 24, 21.25 of 21.3 and 34.7 of 35 Mbit/s.
On links under 6 Mbit/s they are mostly within 15%, and up to 55% too high. The throttle needs no attribution: wherever the queue is, the link's own delivered rate fits.

## Slack

- A shared link is policed 1.3 points lower, and carries 81 to 82% when healthy. More would miss the target of 80%.
- A bound raises an estimate by 4% less than it says, and by a datagram less. It ends a cut, or refutes a queue, only with 8% less.
- After a cut to under a third, members are always held to their shares, and idle links get a small rate grant.

## What failed

| Change | Result |
| --- | --- |
| Discounting the bounds of every link in doubt | Fewer small cuts went unnoticed, but healthy links stayed in doubt at 65 to 78% |
| Using the sum early if the load had been steady, and in doubt without an overflow | No gain |
| Assigning foreign bytes to bins by offset, because we blamed the order in which sockets are read | No gain. It was a wrong guess. |
| Ignoring probes when counting foreign bytes. An idle link's base delay can include the queue, which is a real cause of high bounds. | Healthy ports fell to 78%, and slow ones got worse |
| No foreign padding at an inbound port during a sender's test | False estimates, under 70% in 2 of 10 runs. It is kept for outbound ports. |

## Result

Of 192 new seeds, 11 have a second over 85% (3 and 8 of 96, on two close versions), and the worst is 94.4%. Ten have a mean under 65%, all with under
5 Mbit/s left; one stayed at 20%. Eight runs needed 1 to 15 s to return to 80% after their cut had ended. In about one of seven failovers a healthy port gets a false
estimate and runs at 71 to 75% for a while. Once in 24 runs a second was at 67.8%, which fails `TestMembersFillAndShareALink`.

That test then passed 108 of 108 runs. Its false estimates do not come from the sums, as we had guessed: no link had a standing queue. After a failover the
load swings by 5%, and two ordinary tests in a row fit rates that are 4 to 12% too low.

## A constant slack

A cut of 4 to 10% is within the error of this measurement, so we tried treating every shared link as uncertain. Seeds 5000 to 5095, one run each:

| Design | Over 85% | Worst second | Otherwise a mean under 65% | Healthy links |
| --- | --- | --- | --- | --- |
| Policed 1.3 points lower (kept) | 8 | 95% | 5 | 81 to 82% |
| Policed 11 points lower | 3 | 102% | 9 | Not run. The policer would drop planned traffic all the time. |
| Planned and policed like a measured capacity (23cfd31) | 2 | 90% | 7 | 67 to 77%, and one second at 58% |

Both removed every failure after a small cut, but not those after deep ones. The promise would still be broken, the busiest PoPs would lose a tenth of their bulk,
and a healthy link fell under 65%. The last design is the one to take up once deep cuts hold.

## One machine

Under jitter, a cut of 2 to 5% sets no estimate, and one high bound restored the full limit. A queue at 93 to 98.5% of the declared capacity now lowers the limit by
3 points for 8 s. Two seeds that failed in 3 of 6 runs then failed in 0 of 32. Two others still did in 2 of 16.

That did not remove the violation. Three sweeps of 200 outbound ports with jitter or under 3 Mbit/s left had 5 runs over 85% before, 2 when the queue had to be confirmed, and 3 now.
The worst were 173%, 86% and 98%. One that we traced had a port's queue blamed on its paths for 5 s, which no slack can cover.
