# Jitter made an idle path look like 1 Mbit/s

**Found by** an independent model tester of the core. With 0 to 40 ms of jitter that reorders, and 0.4 Mbit/s per class on ports of 1,000, bulk lost 11 to 32% and other classes up to 5%.

**Cause.** An overtaken datagram counts as missing until it arrives. Four of them in a peak of the delay passed for an overflow, which sets the estimate to the arrival rate at once.

**Fix.** The capacity measurement ignores as many missing datagrams as have arrived late on that path in about the last 400 ms.

**Cost.** None on a path that keeps the order. On another, a real overflow is seen later.

**Test.** `TestReorderingIsNoOverflow`.
