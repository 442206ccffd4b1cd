# Bulk on an overloaded site line stops other flows

**Open.** Found by the lab's checker, in the random scenarios 9128, 9560 and 9566.

**Symptom.** Bulk of a constant rate exceeded a site's line of 2 Mbit/s. Periodic `default` flows stopped for up to 13 s.

**Cause.** The virtual network ignored the capacity of a site's line, which is why replays had passed. With it, flows stopped for 20 s, for three reasons:

- Without calls, the sender had no rate limit. The ISP's queue was then full for every packet of a flow with the wrong phase.
- The sender's own queue dropped at its tail too.
- The loss counted against the paths unless the traffic was TCP or QUIC. Loss tests then filled the line, and the site changed PoP again and again.

**Failed attempt.** A sender that overloads a line limits itself to 85% of the delivered rate. Its full queue drops only from flows that hold at least an equal share.
Loss behind a long queue is the sender's own for the first second, and for as long as that limit lasts. It goes by flow because an edge does not know
a packet's class, so `default` still has no priority over bulk there.

| Attempt | Longest gap of four cases | Packets of sparse flows lost |
| --- | --- | --- |
| Before | 20 s | 30 to 100% |
| The fair queue, and the estimator for calls on any overloaded line | 20 s | 4 to 50% |
| A limit from windows of 0.5 s instead | 19 s | 8 to 96% |
| The loss does not count against the paths | 1.8 s | 0 to 6% |

The estimator for calls measures 60 ms, which delayed and lost acknowledgements made too short.
On real processes, the round of seed 9128 had failed 12 of 12 runs. It passed its one run, with a longest outage of 884 ms.

Independent model testers then found four regressions against 0.2.0, because the limit hid the loss that moves traffic:

| Fault | Loss with the limit | 0.2.0 |
| --- | --- | --- |
| One provider's access path falls to 2 Mbit/s | 71%, for good | 0.6% |
| One of two uplinks falls to 1 or 2 Mbit/s | 32 to 84%, for good | 0 to 2% |
| Both providers of the primary PoP are congested | 68% | 14% |
| 5 s after a slow line is repaired | 44% | 0 |

With 200 bulk flows, sparse flows also still stopped for 19 to 29 s, because the new flows filled the queue's margin. Three repairs were tried:

| Repair | Result |
| --- | --- |
| Rank an uplink by the limit's drops, and end the limit when the line delivers 1.4 times as much | The second and fourth regressions ended. |
| Start the limit only once every path is lossy | Gaps of up to 4.3 s and 41% loss on an overloaded line |
| Probe the other providers, and limit only if they have the queue too | The first regression fell to 2 to 18%. A path whose delay has risen looks queued, and one provider gives no comparison. |

**Decision.** The limit is removed. Leaving a congested provider matters more than fairness on a line that the site itself overloads. The queue still drops by flow,
where a declared rate or a call creates one. Each queued packet is parsed once more, and the queue of a line under 1.6 Mbit/s is shorter than in 0.2.0.

An idle uplink shows no loss, so flows on a metered uplink return to the overloaded one after each hold-down, and lose packets again: 16 to 49% from 5 to 10 s after the fault, where the limit with its repair lost none.

**Tests.** `TestSparseFlowsSurviveAnOverloadedLine` and the metered cases of `TestFlowsLeaveAnOverloadedUplink` are expected to fail. That test,
`TestLimitOfALineEndsSoonAfterItsRepair` and `TestBusySiteLeavesAPoPWithDelayAndLoss` guard against the regressions.
