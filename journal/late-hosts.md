# Late hosts, near-ties and elections

On 97 machines in three regions, up to 67% of all calls crossed one transit PoP, delays were published 2 to 3 ms below the truth,
and each new leader rerouted up to 860 demands ([independent-check.md](independent-check.md)). Three causes give those symptoms in
virtual time, and [a fourth](#the-real-cause-was-another) was then found on the machines.

## Reproduction

`TestLateHostsAttractNoCalls` runs the real planner on modeled reports. A tenth of the hosts are always late, and the others 2% of the time.

| Lateness, with 120 PoPs and 3 seeds of 60 s | Round trip published too low by | Largest transit share | Mean PoPs per route | Reroutes in a leader's first second |
| --- | --- | --- | --- | --- |
| Random for each datagram, up to 40 ms | 0.7–1.1 ms | 20% | 2.2 | 0–6 |
| Also standing queues that appear at once | 0.8–1.4 ms | 20% | 2.3–2.4 | 2–62 |
| Standing queues that **grow** over seconds | 5–10 ms | 44–46% | 4.2–4.5 | 11–557 |

The first suspect, timestamps in the PoPs, was wrong: by reading, a stall can only add to a delay there.

## Causes and remedies

1. **A growing queue in one direction looks like clock drift.** The tracker bounded steps, but followed ramps. Each minimum filter then kept
   the low side of the swing, a busy path's indefinitely, and the late host became a shortcut. Clocks now have a Kalman filter, in which a
   fit's error is the host's *lateness*: the median excess of its round trips over their minima. A pair's two delays also cannot add up
   to less than its least round trip, which needs no clock.
2. **Ties were broken alike for all pairs.** Round trips of 70, 100 and 220 ms put two ninths of the calls through the middle region, and all
   took its marginally best PoP. Each pair now draws among the PoPs within 1%, for backups and second copies too.
3. **Detours outlived their cause.** The first paths to recover attract their neighbors' traffic, which then is within 2% of the best and stays.
   For 2 s after a recovery, a route now gives way to an equally fast one with fewer PoPs.

A new leader also keeps every working route for its first 1.4 s. Each row lacks one change. There were 60 PoPs, 480 demands and 5 new seeds;
cells are the mean / worst of the seeds' worst values.

| Without | Cycle of 3 PoPs too low, ms | Transit share | Moves per minute | Moves in a leader's first second; next 9 s | Transit share after a cut is repaired |
| --- | --- | --- | --- | --- | --- |
| All of them | 6.6 / 7.3 | 43 / 56% | 939 / 1,550 | 57; 41 | 27 / 44% |
| Kalman filter | 5.3 / 8.3 | 37 / 66% | 823 / 1,081 | 0; 76 | 8 / 13% |
| Least round trip | 1.1 / 1.4 | 2 / 3% | 2 / 6 | 0; 7 | 6 / 7% |
| Drawing among ties | 0.8 / 1.1 | 20 / 22% | 0 / 1 | 0; 7 | 8 / 12% |
| Ending detours | 0.9 / 1.1 | 2 / 3% | 4 / 10 | 0; 14 | 17 / 20% |
| The leader's 1.4 s | 0.9 / 1.1 | 2 / 3% | 4 / 10 | 7; 8 | 8 / 19% |
| **Nothing** | 0.9 / 1.1 | 2 / 3% | 4 / 10 | 0; 14 | 6 / 12% |

`TestRegionsWithLateHosts` runs real nodes with milder queues. With 24 PoPs and 5 seeds, a leader's first second rerouted 0 to 8
demands before and none after. After a repaired cut, routes averaged 2.3 to 2.7 PoPs before and 2.2 to 2.4 after.

## The real cause was another

With all of that, 97 machines still put 50 to 69% of the calls through the latest host. Their delay matrix showed why. Only 25 of 38,400 paths
between regions were too low, by up to 7 ms, each on one provider, and mostly *from* a host with much steal time. Their round trips were too low as well,
so no clock explains it: single samples were too fast. We found no fault in the timestamps. An untested guess is that the machines' delay
emulation releases datagrams early after a stall. Every filter assumed that noise only adds delay, and the models above shared that assumption.

A link now reports a delay more than 0.5 ms below its earlier ones only after three consecutive samples and 200 ms. The controller also holds a
sudden fall against jitter only once eight reports have shown it, so one that passes is forgotten within 8 s.

| 0.5% of a late host's datagrams are 7 ms early; 12 real nodes, 20 s | Runs with a round trip over 1 ms too low | Largest transit share |
| --- | --- | --- |
| Before | 3 of 3 | 42–50% |
| Two samples | 1 of 3 at periodic times, 1 of 15 at random ones | 8–29% |
| Three samples | 0 of 5, and 0 of 25 | 5–25% |

The price is that an idle path which becomes faster than it has recently been is reported a second later. With 40 ms of jitter, a call also
moved once while stable in 6 of 30 runs, against 2 before and 3 with two samples; none broke the stretch limit then.

## What failed

- **Not publishing a rise that the host's lateness explains.** Unlimited, it hides a real rise on a noisy host for ever. Limited to 2.2 s, it
  gave 14 moves a minute against 22, too little for a second mechanism.
- **Lateness against the published delays**, or against a minimum that follows within two minutes. A host that is always late then
  seems exact, and attracted 40% of the calls again.
- **Hysteresis that grows with the lateness of a pair's ends.** It left about 4 moves per election, and routes of 20 times the best published delay.
- **Trusting late fits three times less.** Real drift is then not learned, and cycles were up to 2.2 ms too low.
- **Ending detours when a host's lateness ends.** No gain.

## What is left

The 1.4 s defer moves more than they prevent them. A new leader has no minimum from before a standing queue, so some of that host's own calls
move afterwards. Waiting longer would break the stretch promise after a change that coincides with the election.

A queue that delays *every* datagram for over 2 s is published as delay, path by path. The host's own calls may then move to
the paths that are last: with real nodes, 48 demands made 11 to 34 moves in 20 s, as before.

## A rare failure of the test

`TestRegionsWithLateHosts` failed in 1 of 56 runs, exactly at its bound on the mean length of routes after the repair. That mean is about 0.04 PoPs higher than
before the cut, and the bound is 0.25. In two traced runs that passed, the routes between the two cut regions were direct again within 3 s, and most
longer ones ended at a late host.

Later 4 of 56 failed, with routes of five PoPs where three would do. A replacement may be 2% slower than the best route, but had to be within 1% of the detour, and it left out only
one run of transit PoPs. With 2% for both, and every such run left out, none of 60 failed, and the worst excess fell from 0.42 to 0.17 PoPs. The two changes were not measured alone. The test is unchanged.
