# Every follower sent the revisions of a partition

**Found by** the model that traced the [gaps of the full-scale lab](bug-cpu-time-at-full-scale.md).

**Symptom.** When the PoPs reconnected after a partition, each got the missed revisions from every replica.

**Cause.** A revision that no PoP confirms is [overdue](bug-leader-without-pops.md), so followers send it. That also held while no PoP could have confirmed it.

**Fix.** Nothing is overdue while a follower hears no PoP. **Cost:** if the PoPs return to followers only, they get the revisions about 1 s later, or 3 s for a large update.

**Failed attempt.** At first a follower looked for PoPs once a second, and an independent model tester saw a deny rule take up to 2.2 s. At 50 ms, it took up to 1.03 s.

**Tests.** `TestFollowerLeavesTheBacklogOfAPartitionToTheLeader` and `TestFollowerDeliversSoonAfterAPartitionEndsOnlyForIt`.
