# A loss test overflowed the receiver's port

Found in virtual time, when a change of demand measurement made `TestTenantAtSeveralPoPsCannotHarmCallsOnASharedPort` fail in 29 of 150 runs.

**Symptom.** Calls that moved to a path in doubt lost up to four packets, because its loss test added half of the capacity to a full inbound port of 4 Mbit/s.

**Cause.** Tests were admitted like planned bulk, which ignores the receiver's rate grant until the port is in a backoff. No plan has room for them.

**Fix.** They are admitted like unplanned bulk. That test then failed in 1 of 210 runs, at another time, and an instrumented copy in 0 of 330.
The traces also showed a flood piled on one of two capped routes, so that its single flow on the other kept both copies. Flooding flows now spread over all capped routes.

**Cost and limit.** A rate grant lags the load, so a port with 77% of calls still reached 88 to 89% for a second in 3 of 36 runs. Slight loss towards a full inbound port is measured more slowly.

**Tests.** `TestLossTestsFitTheReceiversPort`, `TestFloodSpreadsOverAllCappedRoutes`.
