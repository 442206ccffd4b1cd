# A leader that delivered nothing kept acknowledging changes

**Found by** an independent model tester of the core, in two forms.

| Fault | Symptom |
| --- | --- |
| The leader reaches the followers, but no PoP | An acknowledged deny rule and prefix move were not in force 30 s later, and no route was repaired |
| Each sync of the leader takes 0.95 s | A deny rule that a follower acknowledged was in force after 2.3 s |

**Cause.** Only the leader published, and only what its own disk had. Without a PoP's receipt, a write was acknowledged as soon as the leader had a majority. Elections ignored the PoPs.

**Fix.** If no PoP confirms a revision within 0.9 s, every follower sends it to the PoPs that lack it. Each replica also tells the others whether it reaches no, some or most PoPs. A leader that has been
behind a follower in that order for 3 s transfers the leadership. In the tester's runs, with a delay of 700 ms, the deny rule was then in force 0.64 s after its acknowledgement with the partition, and at once with the slow disk.

**Rejected.** Refusing such writes would leave the routes unrepaired. Exact counts of PoPs would cost a hello for each connection, and move the leadership for one PoP.

**Limits.** Followers send an update of 1,000 objects or more only after 3 s. At first they never did, and a tester showed a deny rule behind one that stayed out of force
while the leader's large datagrams were dropped. A whole configuration, and any update for a PoP of 0.2.0, waits for the transfer. Routes do too. A leader that reaches most PoPs stays, and the others depend on their peers.

**Cost.** One transfer of the leadership.

**Tests.** `TestFollowerDeliversRevisionsWhileTheLeaderReachesNoPoP`, `TestFollowerDeliversALargeUpdateThatTheLeaderDoesNot`, `TestFollowerSendsNoRevisionThatTheLeaderDelivers` and `TestLeadershipMovesToAReplicaThatMorePoPsReach`.
