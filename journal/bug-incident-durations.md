# Outages were stored as too long, or not at all

**Found by** an independent model tester of the dashboard. With an election, an outage of 5 s was stored as 14 s, and one of 2.5 s was lost.
Beside a dead PoP, 5 s became 19 s.

**Cause.** An incident is written 3 s after its start and closed 8 s after its end, and only the leader's memory held those times. A
recovered PoP kept explaining its paths to another PoP that was still dead.

**Fix.** The leader replicates a checkpoint with provisional incidents and recovery times. Listing provisional incidents was rejected,
because their root cause is often wrong. A fault whose current root cause has an open incident is never assigned to one that has ended.

**Cost.** About four more records for each incident, in a log of 8 MiB.

**Test.** `TestAnElectionKeepsTheDurationOfAnOutageThatHasEnded` and `TestADeadPoPDoesNotProlongTheOutageOfAnother`.
