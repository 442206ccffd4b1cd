# A revocation waited behind another tenant's large change

**Found by** an independent model tester of tenant isolation. On a PoP without a controller, a revoked site passed traffic for 8.5
s.

**Cause.** A PoP runs one pull at a time, and the gate knew only the tenants of that pull.

**Fix.** Beside an overdue pull, the PoP fetches the first chunk of each later update, which has the signature and the changed
tenants. The gate merges all those filters. They no longer expire while a complete document is applied. Peers of 0.2.0 answer
these requests.

**Cost.** A tenant that makes any change behind a slow pull loses its packets at that PoP until the change arrives.

**Test.** `TestChangeBehindSlowDownloadStopsItsTenant`.
