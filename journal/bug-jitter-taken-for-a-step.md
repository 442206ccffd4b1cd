# The onset of jitter moved a call

**Found by** repeated runs of `TestOnsetOfJitterMovesNoCall`. With random seeds, 5 of 200 runs moved a call.

**Cause.** A rise of over 40 ms counted as a step in delay at once. With clock drift since the base delay, 40 ms of jitter can measure 40.4 ms.

**Fix.** The threshold includes that drift. A first margin of 2.5 ms also hid real steps that an existing test requires.

**Cost.** A step of 40 to 40.4 ms takes 300 ms to detect.

**Test.** `TestJitterWithClockDriftIsNoDelayStep`.

With other seeds than that of the test, about 2% of runs give a call a needless second copy. That loses no packet, and was not traced.
