# Billed usage had the wrong bytes

**Found by** an independent model tester of configuration changes (the first two rows), and by a model's review of the manual's limits.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A new class inherited the bytes of a deleted one. | Totals were kept by class ID, and IDs are reused. | Totals belong to names. A counter's key has a version of the ID, so bytes that a worker still holds keep their class. |
| `received` included what `download_mbps` dropped: 684 kB for 78 kB. | It was counted before the limit. | It is counted after the send. |
| The last bytes of a deleted site or class were never scraped. | Its series went at once. | The series stays for 15 minutes. |
| A packet whose first copy was lost did not count: 1.3 to 2.1% of `trading` at 1.5% loss, in virtual time. | Its copies pass different machines, and only the first counted. | See below. |

The machine with a second copy waits 1 to 2 s, and then claims the packet from each other machine of the site's PoPs in turn. It counts the packet if all grant it.
A machine that has granted a packet does not count a late first copy. Usually the first machine that is asked has counted everything, which ends the claim.

**Attempts.** At the `background` priority, loss tests starved the claims exactly while copies were lost. Without a cache of grants, a lost grant lost its packets.
Claims to an unreachable PoP were futile, and `TestFurtherFaultsOfALastPoPThatWorksOneWay` lost a packet in 6 of 165 runs with them, for a reason that was not traced. They are no longer made.
Counting unless another machine objects was not built: a partition would bill twice.

**Cost.** Each divergent copy takes a hash and a mutex, which was not measured. A site with such traffic causes a claim and a grant for each second or 64 packets.
A machine sends at most 100 claims a second; beyond that, and beside a PoP of 0.2.0, only first copies count. [A dead machine](bug-usage-lost-with-a-pop.md) grants nothing.

**Tests.** `TestNewClassInheritsNoBytesOfADeletedOne`, `TestDeletedSiteKeepsItsLastBytes`, `TestReceivedBytesExcludeWhatTheRateLimitDrops`,
`TestPacketWhoseFirstCopyIsLostCountsOnce`, `TestPacketWhoseFirstCopyIsLostOnTheAccessLinkCountsOnce` and `TestNoOrderOfCopiesAndClaimsCountsAPacketTwice`.
