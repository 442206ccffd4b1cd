# Contention: starvation, isolation, epochs and a cable cut

A 30-PoP scenario with 1,500 sites, a herd, overloaded ports, a cable cut and a drain broke `recovery`
on an idle 32-core machine: bulk flows of one site pair got nothing for 3 to 34 s. Its cable cut left
voice gaps of up to 1,958 ms, and steady traffic caused about 1.3 epochs a second.

## Starvation

Periodic senders never change their phase, so any fixed threshold that two of them share has a fixed loser.

| Cause | Test on the old code | Change |
| --- | --- | --- |
| Flows were keyed by label modulo 2,048. With 60 flows in a tenant, two collide more often than not, and the first takes every token. | 0 packets in 3 s at ten times the limit | Exact labels for 2,048 flows; a random threshold for the rest |
| The hop guard dropped at exactly 20 ms of backlog. | At 4% overload, one flow of 50 delivered 24 of 1,000 packets | A random threshold of 15 to 25 ms |
| Fairness by tenant left each flow of a large tenant about a packet a second. | None; bulk outage p99 was 0.5 to 2 s | A minimum of 60 kbit/s, on up to a third of a route |

The minimum is a trade-off: a tenant can gain that third by opening flows.

## One tenant marks everything

The unit tests passed, but the first test through real nodes did not. With ten times the capacity marked
as voice or trading, another tenant's calls lost packets for as long as it ran. Worst call, first 5 s:

| Changes, cumulative | Marked as voice | Marked as trading |
| --- | --- | --- |
| None | 497 ms gap, 78 lost | 218 ms, 39 lost |
| New flows and those over their share may fill only 30 ms of the backlog | 0 lost | 322 ms, 46 lost |
| Flows over twice their share travel as bulk | 0 lost | 35 to 45 ms, 1 to 3 lost |

A latency class is not paced, so its 80 ms of backlog overflowed the provider's 50 ms queue. And with
every path full, one lossy path failed over onto the next, which became lossy too, for 4 s. As bulk, the
flood meets each hop's guard instead. The remaining loss is in the 250 ms before the flows are measured.

The marked flows then had gaps of over 2 s. A random backlog threshold alone did not end them; pacing
those flows to the limit without the 15% tolerance did (8 runs of 8).

Fairness is per route, so a later test marked four times a port's capacity as trading from two other PoPs. The calls,
which share only the egress's ports with it, lost at most 9 packets each, within the first 0.7 s, and then none.

## Cable cut

Virtual time with 30 PoPs reproduces the gap, which 8 PoPs do not. About 900 paths fail, nearly all idle,
and the leader heard of them over more than 2 s. Each epoch moved the calls to another dead one.

| Changes, cumulative | Longest voice gap |
| --- | --- |
| None | 1,989 ms |
| Check a path when the peer's probe is overdue; no idle slack for 1 s after a busy path fails | 1,587 ms |
| Report a silent path without waiting for a false alarm to show | 1,551 ms |
| The failure of a silent idle path also removes the slack | 1,417 ms |

Checking all links when a busy one fails was not built. At 120 PoPs, one dead PoP would start checks of
up to 57,120 paths, while silence costs nothing on a path that works.

## Epochs

Any difference in any table caused an epoch, also an idle pair's limit. Changes that affect no traffic now
wait until the last epoch is 10 s old. Smoothing the inputs further was the alternative, but that delays
real changes too. A steady 6-PoP test in virtual time had one epoch in 10 s even before the change, so
it shows nothing: the noise comes from real scheduling.

## Solver property seeds

Three of 1,500 seeds fail, each on an assumption of the test. In seeds 54 and 240, latency demand exceeds
a PoP's healthy paths (100 against 76 and 60 against 57 Mbit/s), so it is capped by design. In seed 1418, a
demand of 501 kbit/s gets the spare routes of a nearly idle pair, which the test expects only below 500.

## Result

On an idle 32-core machine the scenario now passes; `docs/performance.md` has each run. With the original
seed, the longest bulk outage fell from 34 s to 1.2 s, and the longest voice gap from 1,958 to 1,309 ms.
That run had 132 epochs, its 11 faults and repairs included. The old code had 273 on a busy machine, which is
not a like-for-like comparison, and the steady rate was not measured by itself.

## What remains

- The worst call still changes path about 20 times in a run, though never while stable.
- At a quarter of the traffic and capacity, a restarted PoP did not find its 3 Mbit/s path again before calls
  returned to it: the drain's window lost 31 voice packets in one run and 238 in another.
- With 30 PoPs on 8 cores, where nodes wake every 10 ms, that smaller scenario broke the stretch limit and
  reached 85.3%. A capacity measurement ended falsely. With 14 PoPs that wake at once, it passed.
- The 85% limit has little margin when nodes are late. A full-size run that was not valid reached 87.3% on
  the cut port, 5 s after the cut. The cause was not established, and that seed was not run again.
