# Holding a link in doubt to what it has delivered

[A limit that follows the bound](bound-limit.md) has since replaced the states of doubt.

## Problem

With [slack](capacity-slack.md) and [summed overflows](shared-overflow.md), 34 of 384 random cuts of shared links, and 5 of 400 cuts of one machine's
outbound port, still had a stable second over 85%. A healthy shared path failed its test in 33 of 48 seeds. Traces gave these causes:

| Cause | Example |
| --- | --- |
| A surge's overflow stayed pending until half of its rates had expired | An estimate of 12 to 15 Mbit/s on a healthy path of 24 |
| A port's overflow was blamed on its paths, and nothing limited the port | 100% at 1.6 Mbit/s |
| Loss drove the load away, a test of the rest was conclusive, and the load returned | 105% |
| A shared bound took the other members' load as constant | 88 to 94% for all ten seconds, on hosts that wake every 10 ms |
| A port's byte count included what other paths had lost (inferred) | A bound 18% too high |
| Each member corrected the whole imbalance between two bulk routes | A link's load alternated between 0.3 and 8 Mbit/s |

## Design

Attribution and the queue fits are unchanged, but the limit depends on them less.

- An overflow makes every candidate link *suspected*. From 2.75 s on, it is policed by the highest rate that it has delivered since.
- A link that was nearly full when its tests failed must prove its planned load, not its present one.
- Members count the bytes that were sent after the start of a time window and arrived before its end. Those counts add up, so their sum is a bound
  without a model. It replaced three corrections of the modelled bound. Merging arrival logs was not built: it needs several times the data for each path.

The package grew by about a fifth. The modelled foreign load remains for queue fits, because a half-loaded link still needs an estimate.

## Steps

Cumulative; each row holds several changes. Runs are not deterministic. "Healthy" is `TestMembersFillAndShareALink` with all members, which needs 80 to 85%.

| Version | Shared cuts over 85% | Mean under 65% | Healthy runs that fail |
| --- | --- | --- | --- |
| Before | 34 of 384 | 22 | 33 of 142 |
| An overflow ends when its sum confirms the capacity | 9 of 96 | 4 | 6 of 144 |
| Suspicion and summed bounds. Outbound ports of one machine: 0 of the same 400. | 26 of 384 | 12 | 87 of 88 |
| Proof of the planned load, tapered windows, a common clock without the LAN | 4 of 261 | 25 | 24 of 80 |
| Less spare capacity for each part; small paths no longer counted twice | 4 of 355, one at 175% | 35 | 18 of 96 |
| Predicted moves of other members; a suspicion lasts while it binds; tests 3% harder | 3 of 384 | 31 | 3 of 120 |
| A policer's backlog is trimmed when its rate rises | 4 of 384 | 16 | 3 of 112 |
| Smaller fixes, on new seeds | 6 of 517 | 30 | 7 of 307 |
| 3 points of slack while suspected; windows that start before the test; the same seeds | 2 of 494 | 37 | 1 of 144 |
| The limit rises by 8 points a second after doubt, on new seeds | 2 of 512 | 46 | 2 of 240 |

## What went wrong

- **A healthy port cannot prove more than its paths carry.** At 80.8% of its bound it throttled them to 78% for 12 s. We blamed the predicted moves, and removed
  them for three sweeps. A path behind a full port has the same problem, and renewed its own suspicion forever. Such links get no extra slack and no renewal.
- **The best of 12 window starts was up to 4% too high** on hosts that send in bursts. A member whose bursts always follow another's probably has that wait in its base delay.
  One start and a tapered end lose about 1%.
- **The tests of a path's two ends overlap** for some clock offsets, and the first one's queue took up to 10% off the second one's bound. Earlier windows cover both.
- **A suspicion that simply expired** gave a second at 175%, because the port had never got an estimate.
- **Slow ramps after a lower estimate** looked like the solver's. They were a backlog of seconds that a tiny share had left in a policer, and shares that grew by 3% a second.
- **Halving the spare capacity in rate grants** held slow inbound ports at about 60%, and was removed.
- **The lab showed what virtual time had not.** `overload` with three members at the busy PoP reached 85.4% on a healthy port. With the slow rise, none of 8 seeds exceeded
  85%, but two delivered under 40 Mbit/s and one starved bulk flows for up to 10 s during the surge of calls. We inferred that calls filled the path's rate grant.
  Such a path now passes 2% more, and the margin for probes applies only to deep cuts.
- **The slack for a small cut expired during the cut**, because the lowered load passed its tests: 2 of 1,040 cuts, up to 88.1%.
- **Slower heartbeats of idle PoPs** probably removed the reference that tells a port's queue from a path's. A path kept a false estimate after the port's cut, in 12 of 12 runs.
  A reduced inbound port that runs at its estimate now explains its paths' queues: 0 of 16.

## Result

New seeds, on three close versions. Two thirds of the cuts of one machine are of outbound ports.

| Link | Cuts with a second over 85% | Worst | Mean under 65% |
| --- | --- | --- | --- |
| One machine | 2 of 960, 0 of 784, 2 of 277 | 85.9% | 0 |
| Shared | 3 of 480, 0 of 384, 1 of 192 | 99.6% | 108; 10%, against 6% before |

Of 152 healthy shared runs, 4 had a second under their floor, and none over 85%. Of 22 lab runs of five scenarios without members, 21 passed.
The other was invalid, and its seed passed on two other machines.

## What remains

- `overload` with members broke a promise in 4 of 8 runs: 86.7%, bulk outages of 3.3 and 9.0 s, and 39.7 of the required 40 Mbit/s. They were not traced, and not run before this work.
- An estimate that starts far too low still ends at 1.8 times its value. Only a suspicion then prevents another overload.
- Idle links burst together after loss, probably with full-size probes. On a port of 2 Mbit/s with 28 links, that alone takes over a third.
- A false estimate of a link that another one limits cannot be refuted.
- The default seeds of `TestRandomCapacityCutsWithMembers` are still selected. Of seeds 0 to 11, two often have a mean under 65%.
