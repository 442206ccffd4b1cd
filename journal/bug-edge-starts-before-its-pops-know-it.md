# An edge that started right after its join lost a packet

**Found by** `TestRollingRestartLosesNoPacket`, which lost its twelfth datagram in one run of the whole suite on a busy host.

**Symptom.** Both edges were refused by their primary PoPs, and carried traffic through the secondary. The datagram was lost when the source's edge reached its primary, 160 ms before the destination's did.

**Cause.** A join is acknowledged once the leader's nearest PoP holds it. The others get the key with the next round of updates, up to 200 ms later, and an edge repeats a handshake after about 250 ms.
The log suggests that the new ingress sent its first packet to the destination's primary, which did not yet have the site.

**Fix.** `edge join` waits for one round and 100 ms more.

**Rejected.** Waiting at the controller would hold a request for each of thousands of joins.

**Cost.** 0.3 s per `edge join`. It is a timer, so a PoP that is slower than that still refuses the first handshake.

**Test.** `TestPoPsKnowAnEdgeWhenItsJoinEnds`.
