# Delay and loss that the receiver made

## Problem

Three of 24 fresh random scenarios moved a call for about 200 ms in stable time, with no fault near its route. 52 scenarios in virtual time had shown
nothing, because the causes are in the socket code. The leader's log had "port with less capacity" for two of them; the third was
[the checker's error](local-knowledge.md#fresh-seeds).

I built PoPs that log each capacity fit, counter gap and change of a call's provider, and ran three labs on each 8-vCPU machine to provoke stalls.

## Delay

My guess was a stalled emulator, whose backlog is a real queue. But the false fits had a *flat* delay of 18 to 70 ms on datagrams from all peers,
which no queue makes. `Receive` computed each datagram's age, then yielded to other goroutines after a large batch, and only then did the worker read its
clock. The time in between counted as path delay. With one counter gap in the same batch, that was an overflowing port.

The ages are now taken last. False estimates of a port, outside any capacity fault, fell from 17 to 2 in 24 runs each, with different seeds.
The remaining two were flat as well, at 24 ms. The kernel can still preempt a worker between the two clock readings; I have not shown that it did.

## Loss

In other runs, a path with calls became lossy although the call had lost nothing. The receiver saw single datagrams up to 60 ms out of order,
often the first of a burst. That fits GRO: a short expedited datagram is appended to an ordinary one, and so reaches the ordinary socket, which is read last.
The reordering window of 5 to 10 ms ran on kernel arrival times, so it expired within the backlog of the expedited socket.

The window now runs on the time of reading, and grows by the reader's lag, up to 50 ms. Gaps that reached a sender in 25 s without faults, both versions at the same time on four cores each:

| Pair | Before | After, with a limit of 100 ms |
| --- | --- | --- |
| 1 | 24 | 0 |
| 2 | 67 | 10 |
| 3 | 40 | 0 |

Probes a second and CPU time did not change measurably. Real loss shows later by that lag, which is under a millisecond on a punctual host under calls.
