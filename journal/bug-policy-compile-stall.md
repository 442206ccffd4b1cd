# One policy delayed all revocations by 9 s

**Found by** an independent model tester of tenant isolation. The policy had 32,768 single ports and 32,000 times `0-65535`.

**Cause.** The range index visited every interval once per range, under the mutex of the configuration.

**Fix.** It sorts each rule's ranges, and visits an interval once per rule.

**Cost.** None.

**Test.** `TestOverlappingRangesCompileInLinearTime`.
