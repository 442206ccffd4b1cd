# Bulk on an overloaded site line stopped other flows

**Found by** the lab's checker, in the random scenarios 9128, 9560 and 9566.

**Symptom.** Bulk of a constant rate exceeded a site's line of 2 Mbit/s. Periodic `default` flows stopped for up to 13 s.

**Cause.** The virtual network ignored the capacity of a site's line, which is why replays had passed. With it, flows stopped for 20 s, for three reasons:

- Without calls, the sender had no rate limit. The ISP's queue was then full for every packet of a flow with the wrong phase.
- The sender's own queue dropped at its tail too.
- The loss counted against the paths unless the traffic was TCP or QUIC. Loss tests then filled the line, and the site changed PoP again and again.

**Fix.** A sender that overloads a line limits itself to 85% of the delivered rate. Its full queue drops only from flows that hold at least an equal share.
Loss behind a long queue is the sender's own for the first second, and for as long as that limit lasts. The fix goes by flow because an edge does not know
a packet's class, so `default` still has no priority over bulk there.

| Attempt | Longest gap of four cases | Packets of sparse flows lost |
| --- | --- | --- |
| Before | 20 s | 30 to 100% |
| The fair queue, and the estimator for calls on any overloaded line | 20 s | 4 to 50% |
| A limit from windows of 0.5 s instead | 19 s | 8 to 96% |
| The loss does not count against the paths (kept) | 1.8 s | 0 to 6% |

The estimator for calls measures 60 ms, which delayed and lost acknowledgements made too short.
On real processes, the round of seed 9128 had failed 12 of 12 runs. It passed its one run, with a longest outage of 884 ms.

**Cost.** A busy line that gets over 15 ms more delay and loss at once looks overloaded. Its loss counts up to 2 s later, and other traffic than calls is limited meanwhile.
The queue of a line under 1.6 Mbit/s is shorter than before. Each queued packet is parsed once more.

**Test.** `TestSparseFlowsSurviveAnOverloadedLine`. `TestRateLimitEndsWithTheOverloadOfALine` and `TestBusySiteLeavesAPoPWithDelayAndLoss` bound the cost.
