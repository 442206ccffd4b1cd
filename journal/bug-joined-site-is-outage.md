# A site that had just joined was an outage

**Found by** an independent model tester of configuration changes. One new site of three made the status `outage` before its edge had
started.

**Cause.** The share of sites that are down ignored the startup time.

**Fix.** It omits sites in their first startup. Sites that go down after a move still count, so that a bad mass move is not hidden.

**Test.** `TestASiteThatHasJustJoinedIsNoOutage`.
