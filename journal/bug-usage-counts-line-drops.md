# Usage counted what the queue of an uplink dropped

**Found by** an independent model tester of the operator's tools.

**Symptom.** With an uplink of 1 Mbit/s, a PoP dropped 7,830 of 10,000 packets as `rate_limit` and counted all as received.

**Cause.** The queue of an access line did not tell its caller about a drop.

**Fix.** `SendOnUplinks` reports whether any copy was sent or queued, and only then the packet counts. This also covers an estimated rate.

**Limit.** A packet counts when it is queued. One that expires there, because the PoP was paused for over 1 s, has been counted.

**Test.** `TestReceivedBytesExcludeWhatTheQueueOfAnUplinkDrops`.
