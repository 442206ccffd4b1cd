# Both halves of a split, and the last of two PoPs, were unready

- **Found by:** three independent model testers.
- **Symptom:** connected sites stopped until the repair. With two PoPs, stopping the drained one moved edges to it and showed an outage.
- **Cause:** a PoP left itself out when it counted its part, and counted drained PoPs. An unready PoP diverted no flow, and its edges
  switched without asking the standby first. The controller took the last PoP for isolated.
- **Fix:** a PoP counts itself, and no drained PoP that it does not reach. It diverts flows whether or not it is ready, which covers splits
  without a majority. An edge with a working link switches only after an answer. The controller reports the last PoP as up.
- **Cost:** leaving an unready PoP takes one more round trip to the standby. One of two PoPs is ready even if its own backbone has failed,
  because it cannot tell.
- **Test:** `TestSiteUsesItsOtherPoPAcrossASplit`, `TestStoppingTheDrainedOneOfTwoPoPsChangesNothing`, `TestEdgeStaysAtTheLastRunningPoP`.
