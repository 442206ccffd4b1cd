# Telling a queue from a late host

[Slack](capacity-slack.md) has since replaced the error estimates and the margin.

## Problem

Four faults remained in [the second design](capacity-proof.md). Traces of the lab and of virtual time gave these causes:

| Fault | Cause |
| --- | --- |
| Calls stayed off a newly fast, small path for 13 s | Not caught again at 120 PoPs. In virtual time, an overflow that we caused became a loss verdict, and calls stayed off for 5 s or more. With the new detector, a trace also showed a lower delay reaching the controller before the burst's result, so that the herd moved on the declared capacity. |
| Bulk dropped without a fault | Delay that grew during a test, with a bound near the load, counted as a queue. One 120-PoP run limited a 400 Mbit/s port to 7.6 Mbit/s. The guard also passed only 25 ms of a late host's backlog. |
| An undrain after a restart lost calls | The PoP forgot its estimates |
| A port cut to 4 Mbit/s exceeded 85% | In one trace the overload was measured at 5.62 Mbit/s, and that estimate was still in force 3 s later |

The package had five detectors with a threshold each: overloads, spikes, jitter, delay growth and a history of rates. All looked at
the delay, which every kind of noise also changes.

## Design

In the lab's trace of a burst, the delay was a sawtooth of 45 ms, but datagrams arrived every 1.1 ms, mostly within 0.3 ms. A queue makes the
arrival times regular and the delay irregular. Noise makes both irregular. So one line fit, of arrival time over bytes, is now the only
detector, and its residual is the noise threshold. Where a test shows neither a queue nor enough capacity, the next one is harder.

The sender's port was the hard case, because a receiver sees only its own path's bytes. Echoing samples to the sender needs a log of every
train and a round trip of waiting, and was not built. Instead, traffic carries the port's byte count, and the receiver runs the same fit on that.

For restarts, the disk fails when it is lost, and the controller when it is down. Peers hold the copies.

## Results

Virtual time, on seeds that were not used for tuning. A cut is of a path, an inbound or an outbound port of 10 to 24 Mbit/s with up to 11 peers,
to 15 to 98%. The changes went in together, so their separate gains are known only where the next section gives them.

| Case | Before | After |
| --- | --- | --- |
| 24 cuts: runs over 85%, and under 80%, while stable | 0, 4 | 0, 1 |
| The same with PoPs that wake every 10 ms | 1 (116%), 8 | 0, 4 |
| The same with 10 or 20 ms of jitter | 2 (up to 90.3%), 24 | 3 (up to 87.2%), 13 |
| Bulk packets lost in 14 runs of 30 s with late hosts | 141 | 7, all in one run |
| The same with 10 to 40 ms of jitter | 30,408 | 0 |
| Voice packets lost while 21 herds move | 390 | 0 |
| Lost in 7 cuts of a path that carries twice its new capacity in calls | 2,141 | 2,080 |
| Of those 28, paths under 60% in the third second | 9 | 0 |
| Lost in the 28 restarts and undrains that followed | 3,159 | 0 |

On other seeds, before the last change, 3 of 48 cuts with 10 ms wake-ups were over 85%: 85.3%, 87.5% at 2.3 Mbit/s, and 93.9% on an outbound port.
Those were not traced or repeated.

In the lab, with 10 ms wake-ups, nearly all queues of 4, 6 and 12 Mbit/s ports were measured within 1%.

| Scenario | Valid runs | Result |
| --- | --- | --- |
| `overload`, new seeds, once with a cut to 4 Mbit/s | 2 | Pass; fullest link 84.1% |
| `herding`, new seeds | 2 | Pass; no voice lost |
| 30 PoPs with a herd, a cable cut and a restart | 2, one of an earlier version | Pass; no voice lost in the herd or the drain. A third run, on a starved host, was invalid and failed. |
| `scale-herding` | 1, of an earlier version | Pass; nothing lost, and no false estimate |

## What went wrong

- **The first fit took jitter for queues** in all 7 runs, and mixed datagram sizes for a queue on slow links. Feedback is sent twice, so a queue
  also confirmed itself. None of 14 runs had a false estimate once a rise had to last three bins, datagrams had to have waited for their
  predecessors, confirmation needed the next test, and a higher bound refuted a candidate.
- **Hiding congestion loss removed the failover too.** A cut under calls lost 645 to 694 packets instead of about 240. Avoiding the path
  for 700 ms brought that back to 235 to 283.
- **Avoiding every path that overflows** made a flood of calls rotate over all four providers. Only a new capacity now moves them.
- **False queues at the rate of the load displaced the true candidate** between two tests, and an outbound port stayed at 90%.
- **Jitter and a small cut together.** Without a margin, 16 of 48 runs were over 85%. A fixed 3.5 points while unproven left 8 of 24, and one that
  grows and decays slowly 4 of the same 24. A noise ratio of 5 instead of 8 gave 10 of 48 against 11, and false estimates in 2 of 14 runs.
- **A margin of 120 kbit/s under a measured capacity** put a 7 Mbit/s port at 79.3%. It is now 48 kbit/s for all links.
- **With its estimate restored, a PoP still lost packets** of large calls in 19 of 42 runs. New flows were assumed to send 200 kbit/s, so too many
  took the small route. Assuming 50 packets a second of the first packet's size: 0 of 28.

## What remains

- Jitter of 10 ms or more hides a small queue, and single seconds exceed 85%.
- Stalls of up to 300 ms still drop bulk on 12 Mbit/s paths, mostly at the ingress. Their backlog exceeds its buffer. No estimate was lowered.
- The package is no shorter than before: it lost four detectors and the reserve, and gained the port offsets and the backups.
- The delay of voice beside TCP was not measured again.
