# Two kills of a PoP stopped sparse flows for 4 s

**Found by** the lab's checker, in the crash loop of `pop-restarts`.

**Symptom.** A PoP was killed twice, 2 s apart. Flows of one packet in 2 s lost a packet at each kill.

**Cause.** A first restart had no hold-down. Traffic returned at once, so the next packet of such a flow met the second failure.

**Fix.** Edges and PoPs avoid a restarted PoP until 3 s after they detected its failure. A flow that has lost a packet sends its next one
within that time, or else one lost packet already exceeds the recovery limit. A hold-down from the restart was not chosen: it would also
delay the return after a long outage, when no recent packet was lost. The restart of an edge is unchanged, as is that of a drained PoP:
the first version delayed the calls' return after an undrain, and failed `TestHerdAndRestartLoseNothingOnASmallPath`.
Calls to the PoP's sites move too. Hedged, they reached both hosts of a copied edge in `TestEdgeThatStartedFirstKeepsItsIdentity`.

**Cost.** After a restart that takes under 3 s, traffic returns up to 3 s later.

**Test.** `TestSparseFlowsSurviveTwoKillsOfTheirPoP`. The gap was 4.0 s, and is one packet.
