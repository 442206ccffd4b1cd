# Probes that wake nobody

## Problem

An idle PoP of a 120-PoP backbone took 9 to 14% of a core with default settings, against a target of 5%. It woke for each of about 1,100
datagrams a second, and for its timers every 5 ms ([lab-cpu.md](lab-cpu.md#the-idle-pop)).

## Options

| Option | Outcome |
| --- | --- |
| A default `wake_interval` | 4.4% at 10 ms, but it delays every packet. |
| Time probes so that they arrive together | Not built. Jitter would still spread them over many wake-ups. |
| Probes in a sequence space of their own, read only on a timer | Not built. The header has no free value, and each space costs a key and a window per path. |
| A third socket per port that is in no epoll set | Built. A header value and the kernel's steering program select it. |

That socket was rejected before, because a timer of 5 ms alone cost 5.2%. Scheduled probes and their deadlines now use a grid of 50 ms.
A worker reads the socket on each wake-up, and merges it with the expedited one by kernel timestamp, because they share counters.

The cost is one more system call per batch. The first packet after a pause also waits while the probes of up to 50 ms are processed. Probes of
links with traffic still wake the worker.

Two details went wrong. The lab's emulator joined a probe and the next datagram into one GSO batch, which the kernel steers by its first datagram.
And a probe that arrives between the reads of two sockets is read a batch late, so counter gaps now age by arrival time. Both were found by reading, not by a failure.

## Result

`scale-probes` on 32 cores, with the lab changed to leave `wake_interval` at 0. One valid run each, with one worker per PoP. The new build also has
all other changes of its release.

| | 0.1.0 | New |
| --- | --- | --- |
| Share of a core: mean, busiest PoP | 11.8%, 20.4% | **7.2%**, 15.3% |
| Added delay of sparse packets: p50, p99 | 3.6 ms, 10.6 ms | 3.2 ms, 6.2 ms |
| Largest resident size | 95 MB | 112 MB |

**The target is missed.** 0.1.0 took 9.0% on a faster host, so the same ratio would give 5.5% there. What is left was not profiled. Heartbeats still
wake a PoP about 160 times a second, and it handles 2,200 datagrams a second with cold caches.

## The rest

A profile of 120 idle PoPs, which took 5.9 cores, has no single cause:

| Work | Cores |
| --- | --- |
| Sealing and sending, of which 0.85 in the kernel | 1.1 |
| Reading, verifying and accounting | 1.4 |
| Sleeping and waking | 1.1 |
| Polls of links | 0.9 |
| Reports | 0.5 |

Three designs, with 48 idle PoPs on 8 cores. Six machines each ran all rows, in rotated order. A first try with 80 PoPs saturated five of them.

| Design | Share of a core per PoP: mean | Median change on one machine | Outcome |
| --- | --- | --- | --- |
| Unchanged | 4.0% | | |
| The capacity and route timers also use the 50 ms grid | 3.9% | −4% | Not kept: load tests need finer timers |
| A link probes its four paths together, so it has a quarter of the polls | 3.5% | −3%; two machines had −24 and −38% | Not kept: a status would be up to 500 ms old, not 125 |
| Heartbeats every 500 ms, not 100 | 3.2% | −21% | **Kept** for a PoP that has sent no packet for 10 s |
| All three | 2.8% | −30% | |

I had expected the polls to matter most, since each touches all paths with cold caches. Heartbeats are only a seventh of the datagrams, but each wakes both
ends, and its acknowledgement does so again. The price is that a PoP without traffic learns up to 400 ms later that it has lost a port or its backbone.

With that and [huge pages](lab-cpu.md#a-third-attempt), three alternating runs of `scale-probes`, all valid:

| | 0.1.0 | New |
| --- | --- | --- |
| Share of a core: mean | 8.6%, 8.8%, 8.6% | **4.3%, 4.5%, 4.6%** |
| Busiest PoP | 15 to 16% | 8.8 to 9.5% |
| Added delay of sparse packets: p50; p99 | 2.7 to 2.8 ms; 5.1 to 5.5 ms | 3.0 to 3.3 ms; 5.7 to 6.2 ms |
| Largest resident size | 98, 95, 90 MB | 115, 119, 111 MB |

**The CPU target is met, and that of 100 MB is missed** by the largest PoP. The median PoP has about 83 MB, of which 24 are the program file. A mean heap of 30 MB holds
about 12 MB of configuration and 8 MB of mostly untouched receive buffers, and the collector lets it double.

| One run each | Largest PoP |
| --- | --- |
| Huge pages also for the receive buffers, `GOGC=50` | 112 MB |
| Those in ordinary pages, `GOGC=50` | 109 MB |
| The same, `GOGC=100` | 110 MB |
| The same, `GOGC=25` | 99 MB |

The default stays 100. A PoP of one core falls behind during a collection, and 25 would cause four times as many under configuration changes. That cost was not measured.
