# Waiting for UDP sockets

All figures are from a 32-core AMD EPYC virtual machine that was shared and busy (load average 10
to 16), with Linux 7.3 and Go 1.26. Take the ratios, not the values.

## Problem

An idle PoP receives and sends about 2,000 small datagrams a second on 8 sockets, runs a timer every
few milliseconds, and should take under 5% of a core. A lab process holds thousands of edges, which
can have no thread each.

## Options

The trial program received 2,000 datagrams a second at random times from another process, on 4
addresses with 2 sockets per worker, and answered them on a 5 ms timer in each worker. Each cell is
its CPU time in percent of a core, the range of three 3 s runs. The 12 runs of a row ran together.

| GOMAXPROCS, workers, wake interval | Blocking `ppoll` | Nested epoll, runtime timer | Nested epoll, timerfd | The same, `Gosched` after every wake-up |
| --- | --- | --- | --- | --- |
| 1, 1, none | 35.2–35.9 | 13.2–13.9 | 12.5–13.0 | 12.5–13.2 |
| 2, 1, none | 20.0–20.1 | 16.1–16.4 | 11.7–12.0 | 20.2–20.5 |
| 2, 1, 2 ms | 13.9–14.1 | 11.2–11.9 | 5.9–6.1 | 9.0–9.3 |
| 2, 1, 5 ms | 13.4–13.9 | 7.2–7.4 | **4.3** | 5.3–5.5 |
| 8, 8, none | 37.2–39.6 | 23.4–24.1 | 22.5–22.9 | 29.6–30.3 |
| 8, 8, 2 ms | 39.2–40.2 | 21.2–21.7 | 25.3–25.9 | 30.7–31.5 |

- A blocking system call is nearly always the worst. The likely cause is the runtime's monitor
  thread (sysmon), which the call wakes and which then polls every 20 µs. This was not profiled.
- With one worker, a timerfd saves a quarter to a half against a read deadline once there is a
  second P. It also gives timeouts below 1 ms.
- **The 5% target is met only with one worker and a 5 ms wake interval.** Going from about 2,200
  wake-ups a second to about 200 saves 7.5% of a core, so one costs about 40 µs on this machine.
- With 8 workers the interval gains nothing: each worker gets a datagram only every 4 ms.

`mmsg.Poller` is the third column. The runtime's poller is edge-triggered and would wake a thread
for every datagram even while the worker sleeps or works, so the sockets' epoll descriptor sits
inside a second one and is enabled only during a wait. A Conn with one socket and no offload uses
the runtime's timers, so that thousands of edges share wake-ups. It takes 3 descriptors, no thread
and under 12 KiB of heap. That choice was not measured against a timerfd per edge. It was removed
when the lab's edges came to share one socket ([lab-cpu.md](lab-cpu.md)).

## What went wrong: a busy worker starved the others

Raw system calls keep sysmon asleep, which was the aim. But the thread that returns from the
runtime's poller with one goroutine runs it and starts no replacement. While that worker stays busy,
nothing polls. The emulator's load test found it: three of four shards froze for over 2 s.

Mean delay of a datagram to a parked worker beside a busy one, over 8 wake-ups:

| | GOMAXPROCS 1 | GOMAXPROCS 4 |
| --- | --- | --- |
| No handoff, with a runtime timer 500 ms away | 294 ms | 268 ms |
| `netpoll.Handoff` | 1.1 ms | 0.45 ms |

Without a handoff or a near timer, the regression test reaches its 30 s timeout. `runtime.Gosched`
starts another thread, but after every wake-up it costs the last column of the first table. So
`Handoff` calls it once per wake-up after about 100 µs of estimated work, and makes an ordinary
system call about every 2 ms of continuous work, for the case in which no P is idle. The TUN reader
has the same hazard and the same fix.
