# The solver looped forever, and the status stayed healthy

**Found by** an independent model tester of routing. With flows of 1.5857 Mbit/s on ports of 2 Mbit/s, the leader published no
further epoch, reported `healthy` and ignored SIGTERM.

**Cause.** `growPlacement` repeated while `openRoute` found a route. That moved a fraction of a flow between two routes, each of
which then had less than the 1 kbit/s needed to grow. The health came from the last plan, whatever its age.

**Fix.** All four loops that add routes to a demand have a step limit. A plan older than 5 s makes the health `unknown` and the
leader not ready. A node exits 8 s after a signal at the latest.

**Cost.** A demand in such a cycle takes 256 route searches per filling. A stalled leader does not hand over, because its
successor would get the same input.

**Test.** `TestSolveTerminatesWhenAFlowNearlyFillsAPort`, `TestSolveTerminatesOnVerySmallCapacities`,
`TestStalledPlannerIsNeverHealthy`, `TestSignalEndsProcessWithStuckComponent`.
