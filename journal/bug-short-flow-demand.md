# The demand of short flows was five times too high, or zero

Found by an independent model tester of the forwarding core.

**Symptom.** 8 Mbit/s in flows of 80 ms was planned at 44 Mbit/s, and bulk lost 91% beside it. Flows of one burst were planned at 0, overflowed a port, and cost another tenant's call 9%.

**Cause.** A demand was the sum of per-flow rates. A flow got one only after 60 ms, and kept it for 400 ms after its end. Each new flow also had its own allowance on a full route.

**Fix.** A silent flow keeps its rate for an eighth of its age, up to 400 ms, or 1.5 times its longest recent gap. The bytes of flows that start or end between two updates
are counted per tenant and route, and take part in the demand, the fair shares and the members' loads. New flows draw on one bucket of their tenant.

**Failed attempt.** Smoothing all of those bytes counted a resuming flow twice, which made its peak about 40% too high. Only the bytes of ended flows are smoothed.

**Cost.** None in `BenchmarkAdmitPacket`. A single packet now starts a demand. The measured mean is within 20% for flows of 1 to 2,000 packets.

**Tests.** `TestDemandOfShortFlowsIsTheirByteRate`, `TestShortFlowsGetOnlyTheShareOfTheirTenant`, `TestShortFlowsLeaveSpareCapacityToBulk`.
