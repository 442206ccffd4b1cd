# A large change spreads too slowly without a controller

**Open.** Found by a measurement of [the spread of configuration](config-spread.md).

A change of 9,000 sites takes about 5 s to pass from one PoP to many, because pulls are rate-limited. Meanwhile those PoPs drop the packets of the changed tenants. No fix has been tried.

**Test.** `TestBatchOf9000SitesReachesManyPoPsFromOne`.
