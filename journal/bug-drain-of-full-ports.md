# A drain drops bulk on nearly full ports

**Open, but smaller.** Found by runs in virtual time. [The limit that follows the bound](bound-limit.md) had doubled the loss at 76% load.

**Cause.** A test of a healthy 8 Mbit/s port proves about 98% of it. Less the padding, its limit is then 78 to 80%, and the controller plans 80.8%. So the port stays in a backoff.
That dropped 2% all the time, and half of any flows that moved to the port, as they do when a drain's reservation ends.

**Fix.**

- A backoff is soft while the limit is within 7% of the plan: senders refuse at most 10% of the planned bulk. It turns strict if that does not hold the limit for a second, or the load exceeds the plan by 5%.
- A refused packet takes another provider to the same peer if a rate grant has room there, up to 10% of the path's capacity.

A drain and an undrain, with 17 s of observation, lost 430 to 710 packets in 4 runs before, and 11 to 165 in 6 runs after.

**Cost.** Diverted packets are reordered where they were dropped.

**Rejected.** A higher limit would give up 85% after a cut of 2%. A lower plan would drop the same flows all the time. Diverting without a soft backoff would, by reasoning, leave
two senders that swap ports each spread over both.

**What remains.** Two ingresses adopt an epoch about 150 ms apart, and a port briefly has both loads. An outbound port whose tests the receiver limits can stay suspected, with a limit of 55%, when its load returns.

**Tests.** `TestDrainOfNearlyFullPortsLosesLittleBulk`, and for the rest `TestDrainOfNearlyFullPortsLosesNoBulk`.
