# A loss test overflowed the receiver's port

Found in virtual time, when a change of demand measurement made `TestTenantAtSeveralPoPsCannotHarmCallsOnASharedPort` fail in 29 of 150 runs.

**Symptom.** Calls that moved to a path in doubt lost up to four packets, because its loss test added half of the capacity to a full inbound port of 4 Mbit/s.

**Cause.** Tests were admitted like planned bulk, which ignores the receiver's rate grant until the port is in a backoff. No plan has room for them.

**Fix.** They are admitted like unplanned bulk. That test then failed in 1 of 210 runs, at another time, and an instrumented copy in 0 of 330.
The traces also showed a flood piled on one of two capped routes, so that its single flow on the other kept both copies. Flooding flows now spread over all capped routes.

**Second cause.** That test still failed in 1 of 200 runs. An idle path has no rate grant, and that of a loaded one lags. In traces, the test of a path that a call had just moved to
added about 1.4 Mbit/s to the full port. A port with 77% of calls also reached 88 to 89% for a second in 3 of 36 runs.

**Second fix.** The test of one path takes at most 5% of the receiver's declared port, or 100 kbit/s. The longest stable queue in 200 traced runs was then 35 ms of the 50 that fit, and the port with calls
reached at most 82.4% in 72 runs.

**Cost and limit.** Slight loss towards a full inbound port, or one under about 80 Mbit/s, is measured more slowly. The tests of several paths still add up.

**Tests.** `TestLossTestsFitTheReceiversPort`, `TestLossTestWithoutARateGrantFitsThePeersPort`, `TestFloodSpreadsOverAllCappedRoutes`.
