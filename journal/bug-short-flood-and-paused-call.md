# A flood of short flows harms a call with pauses

**Found by** an independent model tester of traffic engineering.

**Reproduction.** Three PoPs have one provider and ports of 20 Mbit/s. One tenant sends 25 Mbit/s of voice from each of two PoPs to the third, in flows of 200 ms.
Another tenant's call with 700 ms of speech and 900 ms of silence loses 4 to 11%, in 3 of 3 runs. Version 0.2.0 lost 15%.
A steady call loses nothing, and beside a flood of long flows the call with pauses loses under 1%.

**Cause.** A flow that resumes has no share of its own until the next update, so it depends on its tenant's bucket. The route refused that bucket above
45 ms of backlog. The flood's flows could fill it further, because shares come from measured rates, which are wrong for flows that start and stop.

**Fix.** In a latency class, a tenant that offers at most half of an equal share of the route is admitted up to 105 ms of backlog, which no share can reach. That depends on no measured rate.

**Cost.** One more bucket operation per packet while a route has over 12 ms of backlog.

**Test.** `TestFloodOfShortFlowsSparesACallWithPauses`. The aggregate used to refuse about 110 packets of the call in 20 s.
