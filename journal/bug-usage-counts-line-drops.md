# Usage counted what the queue of an uplink dropped

**Found by** an independent model tester of the operator's tools.

**Symptom.** With an uplink of 1 Mbit/s, a PoP dropped 7,830 of 10,000 packets as `rate_limit` and counted all as received.

**Cause.** The queue of an access line did not tell its caller about a drop.

**Fix.** A packet counts when its first copy is sent, directly or from a queue. This also covers an estimated rate, and a pause of the PoP.

**Failed attempt.** At first a packet counted when the queue accepted it. Another tester showed that beside calls, a quarter of those expired there.

**Cost.** One allocation for each queued packet.

**Tests.** `TestReceivedBytesExcludeWhatTheQueueOfAnUplinkDrops` and `TestReceivedBytesExcludeWhatExpiresInTheQueueOfAnUplink`.
