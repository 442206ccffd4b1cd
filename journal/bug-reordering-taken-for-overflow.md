# Jitter made an idle path look like 1 Mbit/s

**Found by** an independent model tester of the core. With 0 to 40 ms of jitter that reorders, and 0.4 Mbit/s per class on ports of 1,000, bulk lost 11 to 32% and other classes up to 5%.

**Cause.** An overtaken datagram counts as missing until it arrives. Four of them in a peak of the delay passed for an overflow, which sets the estimate to the arrival rate at once.

**Fix.** The capacity measurement ignores as many missing datagrams as have arrived late on that path in about the last 400 ms.

That left a second cause, which the test's one seed hid until an unrelated change: in 7 of 34 seeds, a few delays fitted a line by chance and passed for a queue.
A queue without loss must now raise the delay by more than datagrams have been overtaken in the last 2 s. Then 88 of 88 seeds passed.

**Cost.** None on a path that keeps the order. On another, a real queue or overflow is seen later.

**Test.** `TestReorderingIsNoOverflow`.
