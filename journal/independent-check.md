# The independent check

## Problem

Nearly every verdict came from the lab, whose checker shares the wire codec with the nodes and whose emulator limits
bytes but not packets per host. [test/blackbox](../docs/guarantees.md#the-black-box-check) was written from the promises
and the docs, without reading that checker. It uses kernel sockets behind real edges, the public API and a packet
capture. Its tests modify a correct record in 26 ways and expect one kind of violation each.

| Question | Chosen | Rejected |
| --- | --- | --- |
| 24 million arrivals per run | Series of consecutive packets, which keep every loss, duplicate and pause over 50 ms | Sampling, which misses a single misdelivery |
| Linearizability | The responses' revisions must be a valid order | Porcupine, which the lab already uses |
| A provider outage on hosts with one address | A BPF filter on the nodes' own sockets, through `pidfd_getfd` | Firewall rules or NAT to namespaces, which change the host |

## Both checkers on one scenario

`lab.sh` at `0ba542b`, on 8 cores: two runs with the same events, PoP pairs and rates. Both passed, also at `4d7110d`.

| | Black box | Lab |
| --- | --- | --- |
| Voice lost, and longest gap: provider down | 58, 223 ms | 52, 131 ms |
| The same at `4d7110d` | 49, 146 ms | 59, 205 ms |
| PoP killed | 54, 253 ms | 51, 275 ms |
| Provider down without a controller | 67, 198 ms | 41, 123 ms |
| Bulk dropped in the first event's window | 8,483 | 8,488 |
| Highest stretch | 1.041 | 1.040 |
| Highest utilization | 82.9% | 82.7% |

## Full size on 48 machines

There were 5 replicas (4 cores each), a client, 24 hosts with 5 PoPs each and 18 hosts with 9,000 edge processes
(8 cores each). Every edge joined with a token and had a TUN device. Round trips between the three regions were 70, 100
and 220 ms. 240 sites sent 100,800 packets a second in 2,160 skewed flows, beside about 34 writes and 105 reads a second.

The machines were noisy VMs, with up to 45% steal time, joined by userspace tunnels. On the busiest PoP host the tunnel
already used 95% of a core. Hundreds of flows paused for 50 to 250 ms without any fault, so the gaps include that noise.

### A provider and the busiest PoP

One run of 75 s per commit.

| | `4d7110d` | `0ba542b` |
| --- | --- | --- |
| Provider down (14,280 paths): voice gap p50 / p99 / max | 95 / 203 / 263 ms | 98 / 255 / 387 ms |
| Trading packets lost | 0 | 0 |
| The leader knows 99% of the paths; epochs until then | 0.88 s; 4 | 1.02 s; 4 |
| 99% of PoPs have reported that epoch (includes up to 0.5 s between reports, and polling) | 1.69 s | 2.01 s |
| Busiest PoP killed: voice gap p50 / p99 / max | 139 / 441 / 458 ms | 119 / 296 / 575 ms |
| Cores per PoP, idle / loaded; largest RSS | 0.12 / 0.34; 86 MB | 0.11 / 0.34; 90 MB |
| Cores of the leader | 0.65 / 1.38; 221 MB | 0.68 / 1.69; 301 MB |
| Cores of all 9,000 edges | 6.1 / 18.9; 23 MB | 6.3 / 19.5; 22 MB |
| Violations | None | `stretch`, in 36 of 1,759 sampled packets |

This misses the targets of 150 ms at p99, of 1 s and 3 epochs for the rollout, and of 5% of a core for an idle PoP.

Seven of the eight printed stretch violations used a path that was not up when the run ended. 146 paths were in that
state, with 146 of their ends on one host, although no fault had been injected there. The network was probably not
stable, but the check cannot tell, so the violation stands.

### Faults of machines, disks and networks

One schedule of 235 s under the same load. These are the figures at `0ba542b`.

| Fault | Longest time without a write | Longest voice gap | Voice packets lost |
| --- | --- | --- | --- |
| Power loss on the leader and a follower | 1.9 s | 58 ms | 18 |
| Power loss on all replicas, for 14 s | 16.8 s | none | 0 |
| Meanwhile, power loss on 5 PoPs | | 904 ms | 1,676 |
| They restart, still without a controller | | 834 ms | 0 |
| The leader restarts with an empty disk | 1.5 s | 77 ms | 0 |
| The leader restarts with a disk that is a minute old | 1.0 s | 236 ms | 0 |
| All replicas' disks at 20 operations a second | 0.6 s | 264 ms | 0 |
| The leader's disk is full | 1.7 s | 215 ms | 136 |
| The leader and a follower cannot send to other nodes | 1.1 s | 776 ms | 703 |
| Two pairs of replicas reach only the fifth | 0.2 s | 133 ms | 160 |
| All 12,800 paths between two regions are cut | 0.3 s | 2,952 ms | 57,037 |
| **5 PoPs can send to no PoP but each other, for 8 s** | 0.2 s | **8,237 ms** | 20,018 |
| The leader is paused | 1.2 s | 114 ms | 0 |
| 5 PoPs are paused | 0.2 s | 966 ms | 2,073 |
| The clocks of 16 hosts step by a day, half in each direction | 0.1 s | 82 ms | 0 |
| A host with 5 PoPs is destroyed | 0.1 s | 1,139 ms | 1,634 |

None of 5,251 acknowledged writes was lost, and none of 17,701 reads was stale or partial. None of 23.7 million packets was
misdelivered, changed or duplicated, and all 240 TCP connections survived. 718,000 sampled route headers showed no loop
or changed list; the two PoP hosts that lost power or were destroyed also lost their captures. The 74 violations are
all `slow_recovery` in the bold row.

## Findings on 48 machines

### Loss tests caused a congestion collapse (fixed)

In the first run of the schedule, at `4d7110d`, the restart of 5 PoPs started a collapse. Voice lost 200,000 to 870,000 packets
in each later event's window, gaps reached 35 s, and links still flapped two minutes after all customer traffic had ended.

The first suspects were path checks and route probes. A capture showed empty loss probes instead: 84,000 of the 111,000
datagrams that one host sent in a second, or 17,000 per PoP against a budget of 2,000. Every loss verdict refilled a probe
budget, so once probes caused loss, nothing bounded them.

| Version | Result |
| --- | --- |
| A limit of 3,000 probes a second per node, which nothing refills | The first collapse ended after about 20 s. The cut between regions started another, which lasted to the end. |
| `0ba542b`: also a budget for route probes, and no loss tests between late nodes | No collapse; the table above |

The last row has a confounder. One PoP host had 35 to 43% steal time and an unresponsive tunnel in the first two runs, and
was replaced before the third. The final code was therefore not tested beside such a host.

### Sites stayed on a small group of PoPs that was cut off (fixed)

A PoP was ready while it reached any other PoP. Five PoPs that reached only each other stayed ready, so their edges did
not move to their working standby PoPs, and 74 flows stopped until the partition ended. This is more than the single
failure that the 3 s promise covers, but the sites had connectivity.

A PoP is now not ready while it reaches under half as many PoPs as it once did and none of those reaches any other.
In virtual time, the same fault lasted for the whole 6 s before this change and under 3 s after it. The runs on
97 machines repeat it. A group of half the PoPs or more still keeps its sites.

### A false alarm of the check (fixed)

The first run also reported one loop and one mixed epoch. Each was two packets with counter 0, sent three minutes apart under
sessions whose indexes had the same low byte. A packet's identity now includes 4 bytes of its ciphertext.

## Full size on 97 machines

Failure detection, loss tests, capacity, the forwarding pipeline and elections had all changed, so the check was repeated with
the same nodes, delays and traffic. To remove the saturated tunnel, the 120 PoPs ran on 64 hosts, the six busiest alone, and the
edges on 27. Every host had 4 cores. Of 94 candidate hosts, the 6 with the most steal time were left out. In the first run the busiest
tunnel used 76% of a core. Steal time moved between hosts: the worst had 15% over a run, and 49% in one second.

The check became stricter. The schedule gained a rolling restart of the busiest PoPs, in which every lost packet is a
violation, and now lasts 285 s. A run in which no route's stretch is judged is incomplete.

Two limits of the method remain. Linux counts the datagrams that the provider filter drops as a socket overflow, so during that
outage the PoPs also see themselves as overloaded. The hosts that lose power and are later destroyed leave no capture.
