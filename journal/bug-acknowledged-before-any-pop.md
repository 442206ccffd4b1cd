# A change was acknowledged before any PoP held it

**Found by** the lab's checker, in random scenario 8186: packets reached a prefix's previous owner over 2 s after the acknowledgement.

**Cause.** A leader acknowledged a write and was cut off before its next round of updates. PoPs got the change only after an election.

**Fix.** A write waits for a PoP's receipt. So does a join, which can revoke a key; a model's review found that it did not. [Local knowledge](local-knowledge.md#an-acknowledgement-just-before-an-election) has the options.

**Cost.** A round trip to the nearest PoP for each write, and one pause of 1.3 s when all PoPs become unreachable.

**Tests.** `TestJoinThatReplacesAKeyWaitsForAReceipt`, `TestEveryReplicaHasAReceiptAfterOneRoundTrip` and `TestOnlyTheFirstWriteWaitsForPoPsThatAreCutOff`.

## No PoP at the acknowledgement

If all PoPs were cut off at the acknowledgement and the leader failed as they returned, they waited for the next leader.

**Fix.** A replica that has no leader signs its committed revision, and sends it to each PoP that reports an older one. Two replicas know of a commit before it is acknowledged, so the
failure of one leaves another. A replica that is recovering, fenced, diverged, behind a PoP or waiting for a restore's revocations sends nothing.

**Limit.** A snapshot, or an update of 1,000 objects or more, waits for the next leader, whose work it would delay.

**Tests.** `TestPoPThatReturnsDuringAnElectionGetsTheLastRevision` and `TestReplicaWithoutALeaderGivesAPoPTheCommittedRevision`.
