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
