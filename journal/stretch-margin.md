# What uses up the 10%

At 120 PoPs, about half the runs had one call off its best route five seconds after a transit PoP restarted:
14.7 ms against 12.7. We suspected timing: the route's hold-down, the capacity test of a faster path, or the planner's
damping. All three guesses were wrong. With every solve's topology saved and compared with the emulator's true delays, the
restarted PoP had all its paths after 1.3 s, and each epoch reached 98% of the PoPs within 160 ms.

The measurements were off instead. Every hop seemed 0.48 ms too long (median; 0.83 ms at p98). On a 13 ms route the promise
allows 1.3 ms, and hysteresis took 0.65 ms of that. To compare remedies, we counted the PoP pairs *at risk*: those whose best
route, as measured and with the hysteresis added, exceeds what the promise allows. That is an upper bound, because a call
must also sit on a route in the narrow band between the two. Runs had 3,000 sites and half the traffic, on the PlanetLab
matrices of Zhu, Liu, Niu, Li and Zhao (2017), one run each.

| Of 7,140 pairs, at risk with a hysteresis of | 5% | 3% | 2% | Median error per hop |
| --- | --- | --- | --- | --- |
| At first | 275 | 65 | 32 | 0.47 ms |
| Ages taken after reading the sockets | 116 | 19 | 3 | 0.40 ms |

## The error

- **Wrong guess: too few samples.** An idle path has 2 samples a second and a busy one 100, so its minimum is higher. We planned
  to subtract a multiple of each path's noise. But the error did not depend on the noise at all (0.43 to 0.48 ms in every bin).
- **A bug.** A datagram's age in the kernel was computed before the sockets were read, and subtracted from a clock reading taken
  after. The read time became path delay, most of all into the busiest PoPs, which are the best transit PoPs.
- **One send time for a whole `sendmmsg`.** The hundredth datagram leaves a millisecond after its timestamp.
- **The emulator** releases datagrams in batches, so even the luckiest one waits. That is real delay, but the checker does not count it.

## The hysteresis

- **3% everywhere** failed two planner tests: with 1 ms of jitter a steady network made an epoch, and an election moved a call.
- **Two thresholds**, chosen. A call is left on a worse route mainly when a better one comes back. For 2 s after a path of a pair's
  best route comes up, the threshold is 2%; against noise it stays 5%.

## Heavy jitter

With 20 or 40 ms of jitter on every path, calls left their best routes. We blamed the delay filter, and were half right. Seeds of 5
that broke the limit, with 12 PoPs and 30 calls in virtual time:

| | 20 ms | 40 ms |
| --- | --- | --- |
| At first | 2 | 5 |
| The filter ignores a rise that jitter explains | 2 | 3 |
| Measured capacities ignored (a trial) | 0 | 5 |
| Both | 0 | 0 |

The capacity estimator took jitter for a queue, and measured 100 Mbit/s paths as 1 Mbit/s. The filter's part is that datagrams do not
overtake each other, so on a busy path all of them wait behind a late one, and every idle path looks faster. A PoP now reports how much
its jitter can explain: three times the mean change between samples, less 8 ms. Subtracting 5, 10 and 13 ms gave 0, 1 and 0 failures in 10
runs. The price is that a real rise within that bound goes unseen while the jitter lasts.

After later changes to failure detection, 40 ms of jitter moved a call in 14 of 30 runs (`TestReactionStatistics`, 12 PoPs), and 2 broke the limit while stable.
The bound rests on 16 samples, so one low report lets a rise through. With its peak kept and decaying, 8 runs moved a call and none broke the limit.
Four times the jitter instead of three changed nothing, so the other moves are probably local failovers. At 5 and 20 ms, none of 10 runs moved a call.

## Gains that are not worth a hop

On 97 machines in three regions, all routes between two regions were equal to within 2 ms. The solver took the exact minimum, so routes
averaged up to 5 PoPs, and one PoP carried 68% of the calls and overflowed. A cost of 0.5 ms per hop would stop that, but it would take the
whole margin of a short route. Instead a new route drops the transit PoPs that gain less than the 2% which it may lose anyway.

## Bulk on slow links

In `overload`, with ports of 12 Mbit/s, calls left a 4.6 ms path for one of 5.9 ms, and some changed path four times while stable. We
suspected the clock fit, but the PoP really reported a minimum that was 2 ms too high. A full datagram takes 1 ms on such a port, and
bulk, calls and probes are all periodic, so a call can find the same two datagrams ahead of it every time.

| Version, cumulative | 24 s runs over the limit | Most path changes while stable |
| --- | --- | --- |
| Before | 2 of 5 | 2 |
| Acknowledgements give the fastest datagram, not only the latest | 3 of 3 | 4 |
| The filter ignores a rise of 2 datagrams per link, times its utilization | 1 of 5 | 1 |
| 5 datagrams | 0 of 4 | 0 |

The first step gained nothing, and was removed again. On a 1 Gbit/s link the allowance is 60 µs. A new leader has no earlier minimum to hold.
