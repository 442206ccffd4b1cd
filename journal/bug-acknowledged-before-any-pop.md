# A change was acknowledged before any PoP held it

**Found by** the lab's checker, in random scenario 8186: packets reached a prefix's previous owner over 2 s after the acknowledgement.

**Cause.** A leader acknowledged a write and was cut off before its next round of updates. PoPs got the change only after an election.

**Fix.** A write waits for a PoP's receipt. So does a join, which can revoke a key; a model's review found that it did not. [Local knowledge](local-knowledge.md#an-acknowledgement-just-before-an-election) has the options, and the case that remains.

**Cost.** A round trip to the nearest PoP for each write, and one pause of 1.3 s when all PoPs become unreachable.

**Tests.** `TestJoinThatReplacesAKeyWaitsForAReceipt`, `TestEveryReplicaHasAReceiptAfterOneRoundTrip` and `TestOnlyTheFirstWriteWaitsForPoPsThatAreCutOff`.

**Open.** If all PoPs are cut off at the acknowledgement and the leader fails as they return, they wait for the next leader. `TestPoPThatReturnsDuringAnElectionGetsTheLastRevision` shows it.
