# Pulses of voice harm another tenant's call

**Found by** an independent model tester of traffic engineering. Open: no fix has been attempted.

**Reproduction.** Three PoPs have one provider and ports of 20 Mbit/s. One tenant sends voice from two PoPs to the third: from each, 25 Mbit/s in 10 flows, for 100 ms of every 300 ms.
Another tenant's steady call to that PoP loses 4 to 8% and gains up to 18 ms, in 3 of 3 runs. Version 0.2.0 lost 4%. Beside the same peak rate without pauses, the call loses under 1%.

**Probable cause.** Demand is a mean over 250 ms, and latency classes are not paced. Each ingress admits a pulse up to its own backlog limit (`Routes.getMaxBacklog` in `internal/qos`), and
together they overflow the receiver's port, which drops from any tenant. The route's limit also alternated between 8 and 16 Mbit/s.

**Possible fix.** Divide a port's burst allowance among the ingresses that send to it, or pace the packets of flows that are beyond their share.

**Test.** `TestPulsedFloodSparesTheCallOfAnotherTenant` runs half of these rates, and the call loses about a quarter of its packets.
