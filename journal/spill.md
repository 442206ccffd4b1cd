# Default traffic beyond a PoP's ports

## The problem

With all ports of a PoP cut below its `default` traffic, the excess was dropped although the sites' secondary PoP was idle. Only overload of
every remaining route excuses loss, and only calls must stay at their primary PoP. So this broke the recovery promise: 26.7% of the class
was lost while stable, in a real lab of 8 PoPs with 34 Mbit/s each way on four ports of 5 Mbit/s.

## Options

| Option | Verdict |
| --- | --- |
| Move whole sites | Not built. Their calls would leave the primary PoP. |
| Send each excess packet the other way | Not built. It reorders, and a packet that has reached a full ingress has no other way. |
| The controller publishes a fraction, and flows spill by hash | Not built. Spilled flows vanish from the demand, so a large one would oscillate. |
| The ingress spills whole flows, and still counts them as demand | Built. It needs no new message, and a flow returns only once the controller has planned it. |

The edge already had a way to divert a flow, in which the active PoP gets a second copy. That copy now measures the flow.

## Steps

Virtual time, 5 PoPs, 24 flows of 0.5 Mbit/s on four ports cut to 2 Mbit/s. Lost packets of 13,000 while stable:

| Version | Outbound | Inbound |
| --- | --- | --- |
| Spill what the route would drop. Always try the destination's other PoP first. (1 seed) | 71 | 646 |
| Spill down to the planned limit. A full ingress diverts at once. (4 seeds) | 0 | 0 |

The first version left ports at 90% and more, where probes overflowed them. At a full ingress, the other egress's idle route had a high limit,
so each spilled flow overloaded the same ports again. That caused loss verdicts, and one trace still lost 500 packets a second after 12 s.

More runs found two more causes. These are the runs that lost over 1% while stable:

| Version, cumulative | Ports of 2 Mbit/s | Of 8 Mbit/s | Of 8 Mbit/s, with 2 members |
| --- | --- | --- | --- |
| As above | 1 of 40 | 1 of 8 | 3 of 8 |
| A flow returns only after it has fitted for 3 s | 0 of 60 | 3 of 16 | 3 of 16 |
| Routes keep the slack that bulk has on a measured capacity | 0 of 64 | 0 of 16 | 2 of 16 |

The planner briefly raises limits while it sees degraded paths, and flows that returned at once overloaded the ports again. Without slack, traffic
kept shifting from one port to another, probably because load tests overflowed the first.

Three real runs of the final version each lost under 0.001% of the class.

## What is left

- With members, the capacity estimates were far off in the two traced failures. In one, a port of 8 Mbit/s was measured at 1.7, and then as uncut.
- In one of those real runs, calls were on a slower provider 5 s after the cut. It was not traced.
- A pair with one flow over its limit leaves that limit unused, so the other PoP must have capacity for more than the excess.
