# One write hid a rollback from the PoPs

**Found by** an independent model tester of the replicated store.

**Symptom.** All replicas were rolled back to before a deny rule, and accepted one write before the PoPs connected. The PoPs dropped the
rule, and the status was `healthy`.

**Cause.** A high-water mark held a term and a revision. The rolled-back cluster reached both again.

**Fix.** It also names the last write by term, index and the hash of the term's first entry, which the divergence check already keeps.
A cluster whose history lacks that write is fenced. A second MAC covers the new fields, so 0.2.0 still verifies the first. The same
mistake had three more forms:

- A replica merged all marks into their maximum. It now keeps one for each history.
- A revision from a peer replaced a PoP's mark unchecked. The PoP now reports the last 8 that it replaced across terms, until it restarts.
- A PoP that had joined in the lost part of the history was never heard. Its signed mark now counts.

**Rejected.** Comparing the configuration's digest works only at equal revisions, and two builds may encode one object differently.

**Cost.** A write without a revision, such as a token's deletion, now sends each PoP a new mark within 1.2 s, so its loss fences too.

**Tests.** `TestLaterWritesDoNotHideARollbackFromAPoP`, `TestPoPReportsTheHighWaterMarkThatAPeerReplaced`, and against false fences
`TestIntactClusterAcceptsEveryHighWaterMarkThatItIssued` and `TestModifiedLineageIsIgnored`.
