# A restored inbound port filled too slowly

**Found by** repeated runs of the tests in virtual time. `TestBulkFollowsAnUnannouncedCapacity` failed 5 of 50 runs for an inbound port: 5 s after its cut had ended, it carried 79.7 to 80.0%, and the floor is 80%.

**Cause.** The backoff of the cut continued, and each update divided the spare rate equally among the paths above 80% of their rate grants. Near the limit that is all of them, so the one path that needed more got a third of it.

**Fix.** The backoff ends with the cut. In a backoff, a path that has used half of its last increase gets five times the share of the others.

| Version | Utilization in that second: least, median | Runs |
| --- | --- | --- |
| Before | 79.7%, 80.8% | 50 |
| Only the weights | 80.1%, 81.1% | 30 |
| Both changes | 80.3%, 82.4% | 30 |

**Cost.** None measured.
