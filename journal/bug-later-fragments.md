# Later fragments ignored the rule of their datagram

**Found by** an independent model tester of tenant isolation. Of a bulk flow with datagrams of 8,000 bytes, 82% travelled as
`trading`. Later fragments of a denied datagram arrived.

**Cause.** A later fragment has no ports, and took the first class rule that might match.

**Fix.** Each worker caches 1,024 first fragments, and a later fragment takes their protocol and ports. After a miss, a fragment
whose rule depends on ports travels as `default`.

**Still open.** A later fragment of a denied datagram arrives if the PoP has not seen the first, and a rule might allow it. The
destination cannot reassemble it.

**Alternatives.** Dropping after a miss would lose allowed datagrams whose fragments are reordered, or whose entry another tenant
has evicted. Closing the case needs a buffer for early fragments, which was not attempted.

**Cost.** 72 KiB per worker.

**Test.** `TestLaterFragmentTakesNoClassOfAnUnrelatedRule`, and `TestLaterFragmentsFollowTheRuleOfTheirDatagram`, which also shows
the open case.
