# A revocation from a late PoP was lost in the next restore

**Found by** a model's reading of the leader's release of revisions, and reproduced with the programs.

**Symptom.** One PoP held the revocation of an edge, and connected late after the restore of a backup that lacked the edge. A newer backup was
restored before any other write. The revoked edge worked again.

**Cause.** The adoption changed no object, so it created no revision, and the PoPs kept the previous lineage. The late PoP had already discarded its evidence.

**Fix.** Each adoption after the first creates a revision. The late PoP keeps its evidence until a PoP has confirmed that revision.

**Cost.** `Watch` can deliver a revision without changes. Each distinct configuration of a late PoP waits for one receipt, for at most 1.3 s.

**Test.** `TestLateRevocationOfADroppedNodeCreatesARevision`. No test stops the leader between the commit and the receipt.
