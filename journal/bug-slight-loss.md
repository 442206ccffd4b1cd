# Loss of 1 to 2% is judged late or wrongly

**Open.** Found by the statistics of [loss detection](loss-detection.md).

With 2% loss in bursts of four, a call stays on the path for over 5 s in 16% of runs. The onset of 0.9% loss everywhere can move a call. The probe ceiling leaves too few samples for either. No further fix has been tried, and the test covers only the first case.

**Test.** `TestCallsLeaveAPathWithSlightBurstyLoss`.
