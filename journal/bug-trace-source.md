# A trace from a hub had a spoofed source

**Found by** an independent model tester of configuration changes. It showed when a nested site owned the first address of the hub's prefix.

**Cause.** The default source was always that address.

**Fix.** It is the first address that no longer prefix of the tenant's other sites covers.

**Cost.** A trace without a source reads all sites once.

**Test.** `TestTheDefaultSourceOfATraceAvoidsNestedSites`.
