# Heavy jitter moves calls

**Open.** Found by `TestReactionStatistics`. The promise "moves no call" had then been narrowed to "causes no local failover".

**Symptom.** With 40 ms of jitter on all paths, 1 of 56 flows moved within 15 s, in 2 of 4 seeds.

**Cause.** The bound on what jitter can explain rests on 16 samples. [The stretch margin](stretch-margin.md) has the attempts, and no further one was made.

**Test.** `TestJitterMovesNoCallWithAController`.
