# Declared PoPs hid events and fired alerts

**Found by** an independent model tester of the operator's tools. A PoP's failure had no event while others were being declared, and a
planned or drained PoP matched the critical alert.

**Cause.** Two plans were compared only if they had the same PoPs, and the gauges counted every declared PoP.

**Fix.** PoPs are matched by ID and name. The gauges omit what has not joined or is drained.

**Test.** `TestEventsContinueWhilePoPsAreDeclared` and `TestMetricsOmitAPoPThatHasNotJoined`.
