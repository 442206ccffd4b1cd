# Many bulk flows defeated the queue of a site's line

**Found by** an independent model tester of traffic engineering.

**Symptom.** 200 bulk flows, each with 4 packets of 1,200 bytes a second, overload an uplink of 2 Mbit/s. Twenty `default` flows, each with 2 packets of 200 bytes
a second, lost 44 to 54% and stopped for 19 to 29 s. With the same bulk in 4 flows they lost up to 1%.

**Cause.** The [queue](bug-overloaded-line.md) has a margin for flows below an equal share. With more flows than queued packets, nearly every flow has nothing queued and got the margin,
so the queue dropped at its tail. Flows also shared 256 counters, so that a sparse flow often counted as a heavy one.

**Fix.** The arriving packet counts towards its flow's share. A flow with nothing queued, whose one packet exceeds the share, gets only half of the margin. Each flow label has its own counter.
On real processes, the scenario then lost 0%, and its longest outage was 1.3 s. In the virtual network, the loss of 420 packets fell from 193 to 4 in the upload, and from 342 to 15 in the download.

**Cost.** Each queued packet takes four map operations and 3 more bytes. The CPU time was not measured.

**Open.**

- Sparse flows whose packets are as large as those of the bulk still stop: 336 of 420 packets are lost (298 before), with gaps of over 10 s. The queue's contents do not distinguish them from bulk.
  That needs each flow's offered rate, or the packet's class, which an edge does not know.
- Towards a site that also receives a call, 147 of 420 packets are lost (376 before), with gaps of up to 2 s. The receiver counts incomplete records for about 10 s, so the
  ISP's queue overflows. The probable cause is that the estimator for calls and the overload limiter do not hold the rate together.

**Tests.** `TestSparseFlowsSurviveManyBulkFlowsOnALine`, and for the open cases `TestLargePacketsAndDownloadsSurviveManyBulkFlows`.
