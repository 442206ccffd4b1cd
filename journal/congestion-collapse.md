# A backbone that stayed overloaded after the cause had gone

## Problem

Runs of 120 PoPs on a host that withheld a fifth of the CPU time lost 95% of all packets. That had been put down to the host. But a
timeline of one showed the machine still saturated 10 s after the last customer packet, with twice the cores that an idle lab needs.

To repeat it, 32 busy loops ran for 6 s beside a lab of 120 PoPs, 9,000 sites and 110,000 packets a second, on an otherwise idle
32-core machine. The lab did not recover in the remaining 25 s. A temporary counter gave the origin of each probe:

| Thousand datagrams a second | Before the loops | 10 s after their end |
| --- | --- | --- |
| Scheduled probes of PoPs | 114 | 108 |
| Scheduled probes of edges, which are faster on a failed path | 10 | 28 |
| Checks and retries of edges | under 3 | 138 |
| Checks and retries of PoPs | under 3 | 108 |
| Acknowledgements of PoPs, and their copies on another provider | 40 | 107 |
| Full-size probes of PoPs | under 3 | 45 |

One missed probe starts a check of four paths, each round of which is answered twice. A wrong verdict adds retries, and a lost
full-size probe makes a path look narrow, which starts a sweep of all paths. Loss tests and route probes already had ceilings
([full-scale.md](full-scale.md#a-second-collapse)). Checks had none, because they decide the gap in a call.

## Options

| Option | Verdict |
| --- | --- |
| One budget for all checks of a node | Not built. A cable cut needs a burst of thousands, and a rate that refills it in time would sustain the collapse. |
| No checks while a node is 80 ms late, as for loss tests | Not built. One stall would slow detection for 13 s, and busy hosts are the ones near the 3 s limit. |
| A budget per link, charged only during an overload | Built. It is full when a real failure comes, and its burst of 16 covers one. |

## Results

One run each.

| Overload means | Full-size probes | Last drop after the loops had ended |
| --- | --- | --- |
| No budget | | Never |
| Either node has dropped datagrams within 5 s | None | 11 s |
| The same | From the budget | Never |
| Within 8 s, or the peer has been 180 ms late | From the budget, and none on idle links | **4 s** |

In the second row, the skipped probe left its deadline in the past, so workers never slept. The third row fixed that, and let too much
through. Edges still sent up to 83,000 checks a second. The likely reason is that an edge hears from its standby PoP only every 5 s,
and so forgot the overload just before each probe. The three changes of the last row were not measured alone.

## The budget broke a promise

The first note on this design named a risk and accepted it: a PoP that dies just after a long stall finds its peers' budgets spent. It happened
in one of the next five runs with PoP kills, at 4% steal. Edges without calls needed four probes at one a second, and their flows stopped for up to 5.8 s.

The probes that a verdict needs are now exempt: one per path once the peer has been silent for 750 ms, and the rounds of a check that is as old.
`TestPeerThatDiesDuringAnOverloadIsDownWithinASecond` fails without that.

## What remains

**The collapse is smaller, not gone.** With the exemption, one run on the idle machine did not recover in 25 s, nor did one beside a compiler. The host was slower by then, and the lab
had 5 spare cores instead of 10, so the runs do not show what the exemption costs. One of two runs at 17% steal had also collapsed without it.

| Thousand a second, 10 s after the loops | No budget | Budget with the exemption |
| --- | --- | --- |
| Checks and retries | 246 | 75 |
| Full-size probes of PoPs | 45 | 25 |
| Notices and route probes | not among the largest | 59 |

Notices have no ceiling, and are the next candidate. While the loops run, edges also check at full rate, because no acknowledgement tells them of the overload.
