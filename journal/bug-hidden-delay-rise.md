# Load and jitter hide a rise of a path's delay

**Open** for small rises. Found by an independent model tester of the core.

**Symptom.** Calls stayed on a path of 10 ms that had gained 7 ms at half load on ports of 10 Mbit/s, or 12 ms with 30 ms of jitter. Another provider was clean at 10.8 ms.

**Cause.** The controller ignores a rise that queues and jitter can explain, or [calls would take turns on the paths](stretch-margin.md). The bounds were 9 ms and about 20 ms there.
In virtual time, those queues raised the reported minimum by at most 3.9 ms, and even 40 ms of jitter by at most 9 ms with two calls.

**Partial fix.** A rise is also believed once four consecutive reports exceed a tighter bound. It adds the three queues as a root sum of squares.
It allows the mean jitter up to a load of 0.5 Mbit/s, and grows with the square root of a higher load. These constants are fitted to runs in virtual time.

| Runs over the stretch limit after 5 s | Before | After |
| --- | --- | --- |
| 7 ms more at half load | 15 of 20 | 0 of 30 |
| 12 ms more with 30 ms of jitter | 12 of 20 | 0 of 30 |
| The same with reordering | 7 of 30 | 1 of 30 |

**Cost.** Four more fields per path in the controller. Without a rise, no call moved in 30 seeds each of four cases of load and four of 40 ms of jitter.

**What remains.** In those two cases a rise of under about 5 and 10 ms can stay hidden for as long as the load or the jitter lasts.
Jitter that reorders still makes a call change its path about 16 times before it settles.

| Failed attempt | Runs without a rise in which calls moved while stable; none did before |
| --- | --- |
| Believe any rise after five reports | 6 of 21 with 20 ms of jitter |
| Believe a rise that is steady within 0.3 ms | 12 of 20 with cross traffic on the ports |
| Count only the longest of the three queues | 1 of 20 at half load |
| Excuse no jitter while another provider has none | 7 of 14 with 40 ms on one provider |
| Apply a tighter bound on jitter to single reports | 10 of 500 with 40 ms |

**Tests.** `TestCallsLeaveASlowerPathWithLoadOrJitter` and `TestRiseAboveTheSustainedBoundIsPublishedOnlyIfItLasts`. `TestCallsLeaveASlightlySlowerPathWithLoadOrJitter` shows what remains.

An independent model tester saw a probable cost on busy cores. With 25 to 30 ms of jitter on all providers, calls took a path at 116% of the best in 4 of 21 runs, and in none of 21 before the fix. The hidden rises were larger, so the fix stays.
