# Jitter made an idle path look slower than it was

**Found by** repeated runs of the tests in virtual time. In 6 of 100 runs of `TestJitterDuplicationAndDriftMoveNothing`, a call started on a path 1.2 ms slower than the best, and moved seconds later.

**Cause.** A path reported a delay over 0.5 ms below its earlier ones only after three consecutive such samples. An idle path has two samples a second, so with 3 ms of jitter that took up to 10 s.

**Fix.** The threshold grows with the noise between the samples of an idle path, to at most 3.5 ms. A steady or busy path still needs the confirmation. None of 60 runs failed then.

**Cost.** On an idle path with jitter, one sample that is too low by up to 3.5 ms is believed.

**Test.** `TestIdlePathWithJitterReportsItsLeastDelay`.
