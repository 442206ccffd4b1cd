# Gaps of over 3 s after repeated faults or on overloaded hosts

**Open.** Found by the lab's checker.

A first restart has no hold-down, so two kills of a PoP 2 s apart can take consecutive packets of a sparse flow. [Overload](congestion-collapse.md) and [overlapping faults](local-knowledge.md#what-remains) have caused gaps of 4 to 16 s. No further fix has been tried, and the test covers only the first case.

**Test.** `TestSparseFlowsSurviveTwoKillsOfTheirPoP`.
