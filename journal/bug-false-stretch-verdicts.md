# The lab reports stretch when a site changes its PoP

**Open.** Found in random scenarios 9013 and 8452.

**Symptom.** A site returns to its primary within a window. The second copy from there is faster than the first copy from the other PoP, and is judged in its place.
Also, a PoP that fails again within 5 s of a restart with an empty disk counts as having failed once, so the checker can demand its sites' return during a correct hold-down.

**Failed attempt.** [Two changes to the checker](local-knowledge.md) removed these verdicts. A model's review found that they accept runs that the checker of 0.2.0 rejects, so they were reverted.

**Test.** `TestCopiesAreComparedBetweenTheSamePoPsWhenASiteReturns` shows the first case. `TestLostDiskDoesNotMergeTwoFailuresOfAPrimaryPoP` passes with either checker, so no test shows the second.
