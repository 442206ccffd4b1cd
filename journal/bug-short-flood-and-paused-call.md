# A flood of short flows harms a call with pauses

**Found by** an independent model tester of traffic engineering. Open: no fix has been attempted.

**Reproduction.** Three PoPs have one provider and ports of 20 Mbit/s. One tenant sends 25 Mbit/s of voice from each of two PoPs to the third, in flows of 200 ms.
Another tenant's call with 700 ms of speech and 900 ms of silence loses 4 to 11%, in 3 of 3 runs. Version 0.2.0 lost 15%.
A steady call loses nothing, and beside a flood of long flows the call with pauses loses under 1%.

**Probable cause.** A flow that resumes has no share of its own until the next update, so it depends on its tenant's bucket. `Routes.takeShare` in `internal/qos` refuses that bucket above
45 ms of backlog, but flows within their shares may fill the route to 80 ms, and those of the flood do.

**Test.** `TestFloodOfShortFlowsSparesACallWithPauses` shows the loss in one aggregate, which refuses about 110 packets of the call in 20 s.
