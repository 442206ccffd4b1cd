# Flows stay on a congested provider that no epoch relieves

**Open.** Found by an independent model tester of the core. In each case other providers are idle, and the loss lasts as long as the fault.

| Case | Loss | Why no epoch helps | Test, marked as expected to fail |
| --- | --- | --- | --- |
| One member's provider is throttled | 13 to 17% of the PoP's calls | From reading: the queue is taken for one that all members share, so no capacity is reported | `TestCallsLeaveAProviderThatIsCongestedForOneMember` |
| A provider is throttled to 0.3 Mbit/s | 8% | No estimate is under 0.5 Mbit/s, so 0.4 are planned | `TestCallsLeaveAProviderThatIsThrottledBelowTheLeastEstimate` |
| No controller runs | 2.5 to 6% | | `TestFlowsLeaveACongestedProviderWithoutTheController` |

**Cause.** Loss in a queue gives no loss verdict, and calls avoid the path for only 700 ms. Both leave the repair to the controller.

**Failed attempts.** Each ran against the tester's scripts.

| Attempt | Result |
| --- | --- |
| The controller takes a link with the least estimate for degraded | It ends the second case. But without load the estimate seldom rises: in 16 of 30 runs in virtual time, calls had not returned 30 s after the repair. |
| The 700 ms grow fourfold with each repeat | All three cases remain. |
| Loss in a queue counts once it has lasted 3 s, with pauses under 0.6 s | All three remain. |
| The same with pauses under 2.5 s | The first two scripts passed, once each, the first with 2.8% loss overall. The third still failed, with 1.7%. |

The last is the most promising. It was not kept, because it changes the verdicts on every overloaded link, and no sweep of capacity cuts or run at full scale has tested it.
