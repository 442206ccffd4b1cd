# A large change spreads too slowly without a controller

**Open.** Found by a measurement of [the spread of configuration](config-spread.md).

A change of 9,000 sites takes about 5 s to pass from one PoP to many, because pulls are rate-limited. Meanwhile those PoPs drop the packets of the changed tenants.

**Failed attempt.** Higher pull rates, with the server's limit at twice that. Time until all PoPs have the change, one run each in virtual time:

| Chunks a second | 20 PoPs | 60 PoPs |
| --- | --- | --- |
| 2,000 | 1.95 s | 2.7 s |
| 4,000 | 2.25 s | 10.7 s |
| 8,000 | 5.6 s | 14 s |

No rate reaches 2 s at 60 PoPs. The likely cause of the rise is the scheduler's bound on control traffic, which prevents a [collapse](congestion-collapse.md).
Any bounded rate fails for some allowed change, since a configuration may have 256 MiB. The rate is unchanged.

**Test.** `TestBatchOf9000SitesReachesManyPoPsFromOne`.
