# A rolling restart of two edges skipped the handover

- **Found by:** an independent model tester of clients.
- **Symptom:** an edge that was stopped as soon as the other was ready exited at once, and both directions lost 130 to 280 ms.
- **Cause:** an edge is ready at the first status of a PoP. Its role reaches the other edge a round trip later, and until then that one saw no successor.
- **Fix:** an edge of a site with two keys waits up to 1 s for a successor before it stops.
- **Rejected:** delaying readiness until the PoP has the role. The other edge's line may be the slower one.
- **Cost:** an edge whose partner is down stops 1 s later.
- **Test:** `TestEdgeHandsOverToOneThatHasJustBecomeReady`.
