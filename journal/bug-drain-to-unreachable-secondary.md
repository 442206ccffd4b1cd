# A drain loses packets if the site does not reach its other PoP (open)

**Found by** an independent model tester of the operator tools: 0.1 to 0.5 s of loss, also between members. The drain then waits, as it should.

**Cause.** An ingress presumes that the secondary PoP reaches the site, and moves flows there at once. It returns after that PoP's notice.

**Attempt.** For 500 ms after a drain, the ingress doubted the secondary's link until a probe answered, as after a site move. In virtual time a flow still lost 10 packets, from 537 ms after the drain.
The likely reason, which was not traced, is that a PoP answers a probe from the state of an idle link, which looks healthy after its edge has gone silent.
The secondary would have to probe the edge before it answers. That changes every failover, so the attempt was dropped.

**Test.** `TestDrainLosesNothingWhenTheSiteDoesNotReachItsOtherPoP` is expected to fail.
