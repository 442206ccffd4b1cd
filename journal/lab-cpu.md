# Keeping the full-scale lab valid on a busy host

## Problem

The lab of [full-scale.md](full-scale.md) took 24 to 27 of 32 cores, and was invalid whenever the host withheld 6% of the CPU
time ("steal"). The aim was 15 cores and a valid run at 10% steal. **The first was missed: it takes about 24.** The second was
not shown: runs were valid at up to 5% steal and just invalid at 14%.

Unless stated, a figure is one 12 s run without faults (120 PoPs, 9,000 sites, 110,000 packets/s, configuration load) on one
32-vCPU EPYC virtual machine, whose steal varied from 0 to 14%. Between runs, 0.5 cores is noise.

## The limit is memory latency

| Cores, before any change | Total | Of which in system calls |
| --- | --- | --- |
| PoPs | 11.8 | 4.0 |
| Emulator | 7.0 | 5.3 |
| Edges and generator | 4.9 | 1.7 |
| Replicas | 1.8 | 0.3 |

The profile is flat: no function of a PoP has over 0.3 cores of its own. A pointer chase on another such machine suggests why:

| Time per cache line | Continuously | After a 5 ms sleep |
| --- | --- | --- |
| 512 KiB | 6 ns | 193 ns |
| 8 MiB | 218 ns | 287 ns |
| 64 MiB | 335 ns | 469 ns |
| 64 MiB in huge pages | 225 ns | 275 ns |

Nothing stays in a cache across a sleep. A PoP handles about 30 datagrams per wake-up, nearly all of different peers, so it pays
for each line of each key, path and socket. Sending and receiving UDP between the PoPs and the emulator takes about 9 cores.
Only taking the PoPs' sockets away would remove that, and the lab would then no longer run the daemon that an operator runs.

## What was kept

| Change | Effect |
| --- | --- |
| The edges of a process share one socket, and their datagrams travel in bundles. 8 processes instead of 16 | Edges 5.1 to 3.3 cores. The emulator stayed at 7.0, against a guess of 5.4 |
| A busy worker's sockets leave the epoll set | The emulator's time in the kernel's enqueue, which runs the epoll callback: 0.96 to 0.52 cores |
| Don't Fragment on the emulator's sockets | IP ID generation, 0.15 cores, left the profile |
| Four shards per worker thread, 10 threads instead of 16, and any thread serves a shard that is 1 ms late | Emulator p99 2.8 ms at 3 and 4% steal. The run before, with the profiler and 6% steal, had 34 ms. The two rows above went in with it. 16 threads take 7.1 cores, and 10 take 6.5 |
| A standby thread for the generator | With stopped threads ¹, generator p99 4.4 ms instead of 14.1. It costs 0.3 cores |
| Eight shards per thread, no lock on the observer's counters, a trace lock for nearly every flow, a second send pass | Emulator p99 2.3 ms at 5% steal. With stopped threads ¹, 9.7 and 7.1 ms at 7 and 8% steal, against 10.9 ms at 1%. Together they cost up to 0.4 cores |
| Replicas become voters before the PoPs start | Ready in 14 to 19 s. Before, it took 10 to 36 s; the slowest runs waited for voters |

¹ Each thread of the emulator and the traffic processes was stopped with `ptrace` for 2 to 18 ms at a time, 10% of the time.
That was harsher than real steal of the same share.

A thread that is descheduled during a batch still holds its shard, because no datagram may overtake another on its link. That is
why shards are small. The second send pass is meant to lower the least lateness, which the PoPs measure as path delay; that
effect was not measured. The kernel counts a dropped bundle as one datagram, so frames have sequence numbers and each lost one
counts against `valid`.

The standby thread sleeps in a raw system call on a processor of its own. The runtime then has no idle processor, and wakes no
second thread when an edge becomes runnable.

## What was rejected

| Trial | Result |
| --- | --- |
| Pinning each role, or each PoP, to cores; within one run | PoPs 12.6 to 12.9 cores against 12.1 and 12.3. Pinned PoPs waited about 2.5 times as long in run queues |
| 13 cores for emulator and edges, 19 for the nodes; three alternations in one run | Up to 1 core less and half the PoPs' wait, but the emulator waited 20 to 50% longer |
| Nodes at nice +5 or 0, `SCHED_BATCH`, or a 1.1 ms slice | No change in CPU time |
| Huge pages for every heap (`process_madvise`) | 1.7 cores less within one run, and about 1 between runs, contrary to the earlier trial. It needs root, takes 6 s, and adds 8 MB to the PoP memory that the lab reports |
| Prefetching a batch's sessions, keys and paths in four passes; four alternations in one run | PoPs 12.1 to 11.4 cores. It needs assembly, and the trial read paths without their lock |
| PoPs wake every 5 ms, not 10 | 2.1 cores more. Voice's added delay fell from 17 to 12 ms at p50, and stayed near 38 ms at p99 |
| Two threads per PoP | 1 core more, and the same added delay |
| Two threads per replica, not four | 0.5 cores less, but the solver would have half its threads |

## Where it stands

Three alternating runs of each build. The later build also has other changes of the same day, such as new failure detection.

| | Before | After |
| --- | --- | --- |
| Steal, % | 3, 7, 4 | 2, 0, 5 |
| Valid | none | all |
| Cores | 26.0, 25.6, 26.0 | 23.9, 24.2, 24.8 |
| Emulator p99, ms | 27, 80, 20 | 2.1, 2.0, 2.5 |
| Generator p99, ms | 7.0, 10.4, 5.4 | 2.1, 1.9, 2.4 |
| Voice lost, % | 0.02, 4.9, 0.001 | 0, 0, 0 |
| Voice's added delay at p99, ms | 129, 252, 84 | 39, 36, 67 |
| Start to ready, s | 16, 25, 18 | 18, 15, 16 |

One run of two minutes with seven faults, at 1% steal, was valid and kept every promise. It took 23.5 cores, at most 25.7 in any
2 s, with an emulator p99 of 1.8 ms.

At 14% steal, the emulator's p99 was 5.3 ms and the generator's 3.5 ms, but the PoPs starved and lost 2.6% of voice. So there is
probably a range of steal in which a run is valid and fails because of the host.

On 2 cores, a lab of 8 PoPs went from 1.16 to 1.10 cores, and passed three of three runs before and after. A 30-PoP lab with
76,000 packets/s went from 14.0 to 12.4 cores.

## The idle PoP

The target is 5% of a core. One 10 s run each of `scale-probes`:

| `wake_interval` | Share of a core per PoP | Sleeps per second |
| --- | --- | --- |
| 0, the default | **9.0%** | 1,145 |
| 5 ms | **5.2%** | 259 |
| 10 ms | 4.4% | 167 |

The idea was to steer probes to a third socket that wakes nobody and is read at the 5 ms timer tick, so that customer packets
would still be read at once. The second row is the best that this could reach, and it misses the target. It would also need a
header bit, and a merge of two sockets into one counter sequence. It was not built. Moderating only while there is no customer
traffic would delay a flow's first packet, and save CPU time only when it is plentiful.

## Who starves during a fault

For about half a second after a provider fails or returns, the machine has no idle core. With equal priorities each PoP then gets 0.18
cores, and the largest needs 0.35. One run of `scale-outage` each:

| | Voice packets lost in all | Longest voice gap | Added delay p99 while stable |
| --- | --- | --- | --- |
| Equal priorities | 69,027 | 1,108 ms, when a provider *returned* | 84 ms |
| Priority by number of sites | 19,502 | 466 ms | 48 ms |
| Also three threads for the largest PoPs | 20,929 (a busier PoP was killed) | 746 ms | 46 ms |

Some PoP still stalls for 300 ms when a flapping provider returns; in the last run it was a small one with much transit traffic.
A profile of a large PoP on idle cores showed no extra work at that moment.

## A second attempt

The aim was 17 cores and a valid run at 10% steal. **The first was missed, and the second is not reliable.** With every change below the lab took 19.5 cores, but
the three largest gains were removed again.

### Measuring one change

The same build takes 18 to 23 cores, depending on the host's other tenants, so two runs cannot resolve 0.3 cores. A temporary
build read switches from shared memory. A driver set them at random every second for 80 to 104 s, and regressed each process's
CPU time on them. The standard error is 0.1 to 0.15 cores when all processes switch together, and 0.02 when each switches alone.

**The second method overstates.** It gave prefetching 1.25 cores, and the first 0.55. Other processes became slower, probably
because they share caches and memory bandwidth. The figures marked ² are of that kind.

| Change | Cores saved | Outcome |
| --- | --- | --- |
| `wake_interval` of 3 ms for replicas | 0.36, and up to 0.15 in the emulator | Kept. On the PoPs' control sockets it *cost* 0.2, probably for the extra timer wake-up. |
| No poller handoff when a worker keeps up with its `wake_interval` | 0.27 ² | Kept |
| A busy shard does not poll the ports for NAT rebinds before the first rebind | 0.22 in the emulator; not resolved in the total | Kept |
| CRC over whole 64-byte blocks only | 0.17 left the profile | Kept. A partial block read an 8 KiB table. |
| Deadlines inside the timer heap; the newest word of a replay window inline | Not measured alone; they were 0.11 and 0.13 of the profile | Kept |
| `MADV_COLLAPSE` of each 2 MiB that is three quarters resident | 0.72 ² in PoPs, 0.40 ² in edges | **Removed**, see below. Last in c11d5b8. |
| The same for the program's text | 0 ² | Not kept |
| Prefetching sessions, keys and paths in four passes: on receipt, before polls, before sends | 0.26, 0.40, none | **Removed**: it needs assembly. Plain loads were not tried. In 7f46aed. |
| Prefetching in the emulator: due datagrams; links and evidence | 0.09; none | Removed. A shard reads about six datagrams at a time. |
| Configuration rounds every 500 ms, not 200 | 0.6 | **Removed** (78d70d1, which also shared them with epochs). It delays enforcement, and broke a test of a restarting PoP. |
| PoPs wake every 15 ms | 0.85 ² | Not kept: it lengthens every gap |
| The emulator wakes every 1.5 ms | 0.32 | Not kept: it uses up the margin for `valid` |
| `IP_PMTUDISC_PROBE` on the PoPs' sockets, which skips IP ID generation | 0.18 ² | Not kept: an interface with a small MTU would no longer fragment |
| 8 busy emulator threads; traffic hosts that wake every 1 or 1.5 ms; no second send pass | Each within the error | Not kept |
| 32 messages per send, not 8; no TTL control message; trains sorted by provider | 0.05 ², 0.03 ², 0 ² | Not kept |
| Prefetching an edge's worker, or its stack, when it wakes | 0.08 ², 0 ² | Not kept |

Profile-guided optimization was not tried.

| Three alternating 20 s runs each | Cores | Steal, % | Emulator p99, ms | Generator p99, ms |
| --- | --- | --- | --- | --- |
| 833fb4b, before | 23.7, 24.4, 24.2 | 3, 8, 6 | 2.0, 2.7, 2.5 | 1.9, 2.5, 2.4 |
| 53867e5, with huge pages, prefetching and 500 ms rounds | 21.8, 21.7, 22.8 | 6, 2, 4 | **6.5**, 3.9, 2.1 | 4.7, 1.9, 2.1 |
| 833fb4b, later | 23.3, 22.8, 22.5 | 7, 1, 0 | 2.3, 1.7, 1.6 | 2.2, 1.7, 1.7 |
| c11d5b8, without the prefetch before sends | 21.0, 19.5, 19.0 | 3, 0, 0 | **5.9**, 1.6, 1.4 | **6.5**, 1.6, 1.6 |
| 833fb4b, 15 s runs | 21.3, 21.7, 22.7 | 21, 19, 7 | 4.9, **7.1**, 2.2 | 3.6, 3.9, 2.1 |
| 0f2a1ca, only what was kept | 24.4, 22.5, 22.3 | 17, 17, 6 | **999**, 3.8, 2.1 | **12.7**, 3.3, 2.1 |

What was kept shows no gain in the total, and its first run collapsed. The later builds also have other changes of the same day.

### Fewer cores, and less tolerance of steal

The cheaper builds were invalid twice, at less steal than the old one tolerated. The generator was late too, and the collapse
is the only change that can block it. It takes 6 to 14 ms per region here, and interrupts other vCPUs, which may be descheduled.
That cause was not confirmed, but collapses also cost a one-core PoP voice packets ([forwarding-designs.md](forwarding-designs.md)).

Huge pages at fault time would block only the faulting thread. A process could allocate a large slice at its start, advise it
with `MADV_HUGEPAGE` and free it untouched. In a trial, the next large allocation started outside that range in 12 of 40 starts.
Its gain and its cost in memory were not measured.

### Sending without the shard's mutex

A worker now takes a shard's due datagrams and sends them unlocked. If it is descheduled then, only the links of that batch wait.
A test shows that. The effect on a lab is **not shown**: the comparison, with the emulator's threads stopped 10% of the time,
met 9 to 17% real steal. The emulator's p99 was 1,008, 1,008 and 6.5 ms before, and 1,008, 10.2 and 13.6 ms after.

In the three collapsed runs the emulator dropped 23 to 37% of the datagrams while its ten threads used only 5 cores. That is not traced.

### What remains

The machine sends 770,000 UDP messages a second, half of them from the emulator, and the kernel takes 9.5 to 10 cores. Of the
211,000 datagrams a second between PoPs that carry no customer data, 114,000 are the scheduled probes.

In one profile of a provider outage at 1% steal, no 200 ms saturated the machine. The leader's solve raised the replicas from 2 to
4.2 cores for 200 ms. Around the provider's return the PoPs took 11.7 cores instead of 9.8 for 2 s, spread over sends, ingress, polls,
reports and new epochs.

### A run that gave no report

Nothing bounded a call to a worker or the checker, and the checker ignored `SIGINT` and `SIGTERM`. A run now fails after twice its
duration plus 90 s. Whether the run without a report had hung is not known: 240 s is within that limit. A 10 s scenario with 6 PoPs:

| Starvation from time 0 | Ends after | With |
| --- | --- | --- |
| One core, shared with 30 busy loops | 96 s | A report, invalid and failed |
| All replicas stopped | 72 s | A report, failed |
| The emulator stopped; the supervisor stopped for 15 s | 20 s; 21 s | `no reply to emulator.SetFaults` |
| The traffic host stopped | 114 s | `no reply to traffic.Collect`, at the timeout |

## A third attempt

44 PoPs under steady traffic on 8 cores. Six machines each ran every row for 8 s, in rotated order. Figures are mean cores, and one machine's runs vary by about 5%.

| Change | PoPs | Edges | Emulator | Outcome |
| --- | --- | --- | --- | --- |
| None | 2.87 | 1.44 | 1.60 | |
| Huge pages at fault time for edges and the emulator | 2.88 | 1.34 | 1.55 | Kept for edges. One run had an emulator p99 of 11.9 ms, against at most 1.9 in all others. |
| Also for PoPs | 2.68 | 1.34 | 1.56 | Kept |
| Profile-guided optimization, with a profile of idle PoPs and edges | 2.79 | 1.42 | 1.58 | Not kept: 2%, for 200 s of CPU time per build without a cache |
| Emulator workers pinned | 2.89 | 1.44 | 1.62 | Not kept |
| 5 emulator workers, not 3 | 2.81 | 1.38 | 1.76 | Kept, because it [ends a collapse](congestion-collapse.md#third-round-the-queue-was-in-the-emulator) |

Huge pages made the largest PoP 12 MB larger. Its receive buffers, 8 MB that are mostly untouched, had become resident, so they now stay in ordinary pages.
