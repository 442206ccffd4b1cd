# Pulses of voice harm another tenant's call

**Found by** an independent model tester of traffic engineering.

**Reproduction.** Three PoPs have one provider and ports of 20 Mbit/s. One tenant sends voice from two PoPs to the third: from each, 25 Mbit/s in 10 flows, for 100 ms of every 300 ms.
Another tenant's steady call to that PoP loses 4 to 8% and gains up to 18 ms, in 3 of 3 runs. Version 0.2.0 lost 4%. Beside the same peak rate without pauses, the call loses under 1%.

**Cause.** Demand is a mean over 250 ms. The means fitted the port, so each ingress had a limit for the whole port, and no latency class was paced.
Together the pulses overflowed the receiver's port, which drops from any tenant.

**Fix.** The ingress counts an expedited class in windows of 50 ms, and reports the peak rate of recurring pulses. The solver divides each link's spare capacity among
the routes with pulses. The ingress paces them to that limit and drops their excess. A tenant within its [guaranteed rate](bug-short-flood-and-paused-call.md) is not delayed.

**Failed attempt.** Equal parts of the spare capacity, without peak rates, dropped packets of unequal pulses that fitted together. Counting all bulk as load dropped pulses
beside it, so bulk that the sender drops at once does not count, and pulses have the reserve of recurring bursts.

**Rejected.** Planning for the peak rate would move other calls, and starve bulk between the pulses.

**Cost.** One atomic addition per expedited packet. Pulses that would fit only because they never coincide are limited as if they did, and one too large for a reserve yields to other PoPs' bulk. The report has a new field, which 0.2.0 ignores.

**Open.** The first three pulses, and those more than about 2.5 s apart, count as new floods, and can each harm a call for their duration. So can small pulses from many PoPs at once.

**Tests.** `TestPulsedFloodSparesTheCallOfAnotherTenant`, `TestPulsesThatFitLoseNothing`, `TestBulkYieldsToPulsesThatFit`, and for the open case `TestRarePulsesSpareTheCallOfAnotherTenant`.
