# One tenant's overload dropped another's bursts

Found by an independent model tester of the forwarding core.

**Symptom.** Beside a tenant that overloaded a route, a flow of 16 kbit/s in bursts of 10 packets lost 90%, and a video stream 40%. Their tenant was entitled to 8 Mbit/s.

**Cause.** A flow's share was 1.1 times its own mean rate, with a burst of 50 ms at that rate.

**Fix.** Each tenant has a bucket on each route for the part of an equal share that its flows do not claim. Conforming and new flows draw on it, up to a backlog that leaves
room for the flows within their own shares. A member whose tenants are all within their shares allows bursts as large as on the whole route, at its own rate.
Giving every flow the fair level instead was rejected: many flows of one tenant could then burst together and fill the route.

**Cost.** The bursts of a tenant can add up to 20 ms of queue for a latency class, and 35 ms for bulk, on a full route. A larger burst is still cut.

The update that runs every 250 ms takes longer. With the 100,000 flows of `bench/forwarding`, on a busy host, the aggregates take about 4.2 ms of CPU time instead of 1.6. That includes the fixes for
[short](bug-short-flow-demand.md) and [unequal](bug-unequal-flow-sizes.md) flows. The [usage totals](bug-usage-counts.md) take about 3.8 ms instead of 2.7. On a PoP with one core, packets wait meanwhile,
which matches the rise of the voice p99 at 90% load from 2.4 to 4.5 ms on an idle host.

**Test.** `TestOverloadOfOneTenantSparesTheBurstsOfAnother`.
