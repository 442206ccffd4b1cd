# Heavy jitter moves calls

**Open.** Found by `TestReactionStatistics`. The promise "moves no call" had then been narrowed to "causes no local failover".

**Symptom.** With 40 ms of jitter on all paths, 1 of 56 flows moved within 15 s, in 2 of 4 seeds.
More calls on one path make it worse. With 20, they moved while stable in 26 of 30 seeds. With 6, and the jitter only on a provider that is 3 ms faster than the next, they did in all 30.

**Cause.** The bound on what jitter can explain rests on 16 samples. [The stretch margin](stretch-margin.md) has the attempts, and no further one was made.

**Test.** `TestJitterMovesNoCallWithAController`, `TestJitterOnOneProviderMovesNoCallWhileStable`.
