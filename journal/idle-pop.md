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
