# The lab reported stretch when a site changed its PoP

**Found in** random scenarios 9013 and 8452.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A site returned to its primary within a window, and the slower copy from there was judged. | It was faster than the first copy from the other PoP. | The faster copy is chosen for each pair of PoPs of the first copy. With one pair, the rule is unchanged. With several, only copies of the same pair compete. |
| The checker demanded the sites' return during a correct hold-down. | A PoP with a lost disk counted as down for 5 s more, which hid a second failure. That time is meant only for `recovery`. | Failures are counted on running processes, as for paths. |

**Failed attempt.** [An earlier version](local-knowledge.md) was reverted, because it accepted runs that the checker of 0.2.0 rejects. So does any fix of a false verdict.
This one also rejects a run that 0.2.0 accepts, in which a fast second copy after the return hid the stretch before it.

**Tests.** `TestCopiesAreComparedBetweenTheSamePoPsWhenASiteReturns`, `TestSecondCopyAfterAReturnHidesNoEarlierStretch`, `TestSecondCopyBetweenOtherPoPsHidesNoEarlierStretch` and `TestLostDiskHidesNoFailureOfAccessLinks`.
