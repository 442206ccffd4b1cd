# Two-copy classes lose packets in a second failure

**Open.** Found in the work on [hedging](hedging.md). The manual had listed it as a condition of the promise.

**Symptom.** Without a controller, provider `a` fails, and `b` 2.6 s later. `trading` loses nothing in the first outage, and up to 12 packets of a flow in the second.

**Cause.** By inference: only the controller plans disjoint routes, so a local failover can put both copies on one provider. No fix was tried.

**Test.** `TestTwoCopiesLoseNothingInASecondProviderOutage`.
