# Fitting 120 PoPs and 9,000 sites on 32 cores

All runs are of 120 PoPs, 9,000 sites, 5 replicas and about 110,000 customer packets a second, on
32-vCPU EPYC virtual machines. They are single runs, and the host withheld 0 to 17% of the CPU time
("steal"), so small differences mean nothing. Delays are the PlanetLab matrices of Zhu, Liu, Niu, Li
and Zhao (2017) unless stated.

## The first attempt never converged

With no edge and no traffic, the machine sent 1.9 million datagrams a second and logged 145,000
neighbor flaps in 70 s. Every mechanism had been tested at 8 PoPs in virtual time, where CPU is free.
Three of them answered lateness with more work:

| Loop | Share of all CPU | Fix |
| --- | --- | --- |
| Silence started a handshake, in case the peer had restarted | 19% | A PoP answers an unknown session with a reset, and only that starts a handshake |
| Relayed datagrams needed routes, routes were probed, probes caused notices, and notices needed routes | 32% | Control messages choose a route from the reachable sets and start no probe |
| Any late acknowledgement checked all four paths, with replies on two | most of `sendmmsg`, 25% | Idle links wait 200 ms longer and check one path |

## The roofline

After that, the machine saturated at about 550,000 datagrams a second: 55 µs each, for two sends, two
receives, wake-ups and cold caches in 130 processes. The scenario cannot go below about 465,000
(114,000 probes, 200,000 on access links, 150,000 on the backbone). An estimate from virtual time put
the design as written at 780,000.

| Step | Datagrams/s | Cores: PoPs, edges, emulator | Result |
| --- | --- | --- | --- |
| The three fixes | 550,000 without traffic | saturated | Not converged in 120 s |
| Loss fill as trains; two-way edge probes; fewer route probes, witnesses and first size probes; PoPs wake every 5 ms | 504,000 | 12.9, 5.7, 7.2 | Converged in 29 s; 1.8% voice loss |
| Edges wait in the runtime's poller directly; the emulator wakes every 1 ms; reports limited | 487,000 | 12.9, 4.9, 6.3 | 7.4% loss, at 6% steal |
| Timeouts follow lateness; edges spread over providers; slow idle heartbeats | 495,000 | 12.7, 5.4, 6.4 | No loss; emulator p99 12 ms |
| One thread per PoP and per traffic process, `SCHED_IDLE` | 471,000 | 10.3, 5.3, 6.8 | Valid, but 14% loss |
| PoPs wake every 10 ms | 469,000 | 9.7, 5.4, 6.7 | Valid; every promise held (10 s, no fault) |

The changes within a row went in together, so their separate gains are not known. A run takes a
minute or more of a whole machine.

## What failed

- **Huge pages** for the Go heap (`MADV_COLLAPSE` every 4 s): PoPs took 12.8 cores against 12.9.
- **`SCHED_IDLE` for the nodes** kept the emulator under 2 ms, but the PoPs lost 14% of voice while a
  quarter of the machine was idle. The likely cause is that the kernel counts a core with such a thread
  as idle and wakes more PoPs on it. Nice +19 and a short slice for the emulator replaced it.
- **Adapting a timeout after a false alarm** is too late: one 50 ms excursion to another provider
  already breaks the stretch promise. Nodes now announce their own recent lateness in acknowledgements.

## Found only at this size

- All edges chose the first provider, because their four paths are equally long. One port took all of a
  PoP's sites, and an outage of that provider hit every call.
- The lab reported two loops that were not. A flow that failed over got the same payload counter and
  key byte from another PoP. Packets are now identified by their ciphertext too.
- The Noise library derived a public key in every Diffie-Hellman operation, half of the handshake's CPU time.
- A transit PoP with a lost disk was not yet in use 5 s after its start (stretch 1.102). It now gets the
  topology before the sites, and had all its neighbors 1.2 s after starting.

## The price

The lab's PoPs wake every 10 ms and are often 20 to 40 ms late, so their timeouts are longer than on
machines of their own. The gaps measured here are therefore longer than in virtual time.

## A second collapse

With other work on the machine, the lab fell behind and never recovered: 707,000 datagrams a second without customer
data, and 96% voice loss. The same happened on separate machines ([independent-check.md](independent-check.md)). Each loss
verdict refilled a probe budget, and every failed route was probed five times a second with no budget at all. Loss probes
now have a ceiling that nothing refills, route probes have one, and nodes that are late test no loss. The ceiling alone was
not enough.

## The first valid runs

Four runs of two minutes with seven faults, on an idle machine without steal, were all valid (emulator p99 2.0 to 2.7 ms).
Two passed. Each of the others broke the stretch promise for one call in one second, the first stable one after a PoP with a
lost disk had restarted:

- The call left through its site's secondary PoP. The guess is a false alarm about a stalled edge. A PoP now gives its
  check of an edge 150 ms more, and lateness counts three times instead of twice. That did not recur in the three later runs,
  which proves little. It cost gap: the first provider outage's p99 went from 258 ms to 361, 368 and 249 ms.
- The call had not yet returned to the restarted transit PoP. Sending the topology first had been meant to fix that. The cause is
  not traced; candidates are the route's hold-down, the capacity test of a path that has become faster, and the planner's damping.

On hosts that withheld 6 to 17% of the CPU time, every run with traffic was invalid. [lab-cpu.md](lab-cpu.md) continues from there.

## Failures on a busier host

| Commit | Scenario | Result |
| --- | --- | --- |
| be0a07e | Seven faults, three times in a row, 0 to 1% steal | Pass. Stretch at most 1.027. The controller faults lost 0, 0 and 4 voice packets. |
| be0a07e, 3430af9 | `scale-outage` | Both pass. Provider p99 295 and 195 ms; PoP kill 579 and 485 ms. |
| 3430af9 | `scale-probes` | Pass |
| 3430af9 | Eight mixed faults, with a lossy provider and a cable cut without a controller | Pass |
| Up to be0a07e | `scale-herding`, twice | Pass |
| 3430af9 | `scale-herding`, no steal | **Fail.** Calls stayed off the newly fast path for 13 s, at a stretch of 2.17, and lost 409 packets. Not traced; candidates are the hold-down, a loss verdict and a low capacity estimate. |
| | `scale-changes`, and the seven faults with seeds 31 and 32, at 6 to 10% steal | Invalid and failed. Two collapsed. |

Six more runs of 3430af9 on another 32-core machine, none repeated. Two passed:

| Scenario | Steal | Result |
| --- | --- | --- |
| Seven faults, seed 31 | vCPUs waited 28% of the time | No report after 240 s. A hang is not ruled out. |
| Seven faults, seed 32, other victims | 7.5% | **Valid and failed**: 118 stretch violations, the first a call that avoided a healthy primary PoP at 68 s. The kill of two replicas lost 7,280 voice packets. |
| `scale-changes` | 6.8% | **Valid and failed**: 31 recovery violations, up to 3.3 s after the cable cut. The repaired epoch took 3.1 s. |
| Seven faults | 4.2% | Pass, but the kill of two replicas lost 511 voice packets |
| Seven faults | 7.3% | Invalid (emulator p99 934 ms) and failed |
| Seven faults | 2.0% | Pass |

Three passes in a row on a quiet host had suggested that the promises hold at this size. They do not with a few percent of steal,
so the lab has too little headroom or the nodes amplify a stall. Trace the cable cut first: it is the only valid run over 3 s.

## Where it stands

The nodes did amplify stalls, and the lab gained no headroom ([lab-cpu.md](lab-cpu.md)).

| Failure | Cause, or likely cause | Entry |
| --- | --- | --- |
| Voice lost in controller faults | A stall of 100 ms counted as an overload, and the backlog was dropped | [overload.md](overload.md) |
| Calls avoided a healthy primary PoP | A stall counted as a dead peer | [hedging.md](hedging.md) |
| 3.3 s after a cable cut | Sparse flows waited for verdicts on idle paths | [cable-cut.md](cable-cut.md) |
| Calls stayed off a newly fast path | The herd's own overflow became a loss verdict; seen only in virtual time | [queue-fit.md](queue-fit.md) |
| Invalid runs collapsed | Checks had no ceiling. Only partly fixed. | [congestion-collapse.md](congestion-collapse.md) |

All runs with faults on an idle machine since the check budget. Each was valid, apart from one that was stopped after the failure below.

| Commit | Scenarios | Steal | Result |
| --- | --- | --- | --- |
| 3aec308 | Seven faults, with two seeds; `scale-herding`; `scale-changes`; eight mixed faults; three controller faults | 0 to 2% | All 6 pass |
| d881398 | Seven faults, three times | 2, 4, 1% | The second **failed**, with outages of 5.8 s, because of the check budget |
| 5dea32c | Seven faults, three times in a row, then with seed 31, and with seed 32 and other victims; the four `scale-` scenarios | 0 to 2% | All 9 pass |

The earlier failures came at 7% steal, and no run of 5dea32c had over 2%. So these runs alone do not show that the fixes hold there. The runs on separate
machines, whose worst hosts had 14 to 16%, are the better evidence ([independent-check.md](independent-check.md)).

No kill of replicas lost a packet. Four of the ten seven-fault runs count one lost packet in the controller partition, whose window ends when a provider fails. For two, the flow's longest
gap was far below its packet interval, so the packet was the window's last, and most likely met that outage a few milliseconds late. The other two were calls, for which the report cannot tell.
