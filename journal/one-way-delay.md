# One-way delay without synchronized clocks

A reported delay includes the offset between two clocks, which is arbitrary, wraps at 2^32 µs, drifts by up
to 200 ppm, and changes when a PoP restarts.

| Option | Verdict |
| --- | --- |
| Half the round trip | Not built. It ranks wrongly when one direction is slower, which is a fault that we must route around. |
| Raw delays as costs | Not built. The ranking is exact, but costs can be negative, and a 5% threshold has no meaning. |
| Fit one offset per PoP, then filter | Rejected on paper, see below. |
| Filter in a frame that follows drift, then apply the fit | Chosen. |

The fit is the median, over a PoP's peers, of raw delay less half the round trip. Both numbers come from one
report, so drift between reports does not matter, and a PoP that sends no reports is fitted from its peers'.

The median jumps when the set of working paths changes. A minimum filter follows a fall at once and a rise
late. After a jump, all paths into a PoP would have fallen while those out of it had not yet risen, and
it would attract transit for no reason. So the filters see only the drift, from a tracker ([late-hosts.md](late-hosts.md)),
and the rest of the fit is applied to all paths at once. Negative delays are removed by lowering offsets,
as in Johnson's reweighting, because clamping them would change the ranking.

Worst error of a detour against the direct path, in the package's tests:

| Case | Error |
| --- | --- |
| 10 PoPs, asymmetric delays, drift, restarts and outages for 200 s | 0.9 ms; the dead band is 0.4% of each hop |
| 5 ms of jitter, one report | 5.6 ms |
| 5 ms of jitter, filtered | 1.8 ms |

## A dead PoP looks alive for a second

In the lab, the last peer reported a killed PoP 1.1 s after the first. Meanwhile the solver would repair a
route by reaching the dead PoP through a peer that had not noticed. Declaring the PoP dead early would move
all its traffic on a false alarm. So a PoP that any peer has lost since its own last report gets no new
routes, and keeps those that still work.

## An inbound queue moved the clock

The round trip in a report includes the *latest* inbound delay. A queue at a PoP's port raises that on all its paths, so the median
does not help, and the drift tracker followed it. Minimum filters then kept the low side of each swing in both directions, which made that
PoP look like a shortcut: by up to 0.44 ms in the package's test. The fit now adds the two ends' reported minima when both report. Drift
between the two reports costs at most 0.1 ms, and the test shows no negative error.
