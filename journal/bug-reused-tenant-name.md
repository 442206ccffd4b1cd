# A tenant read the data of a deleted tenant with its name

**Found by** an independent model tester of tenant isolation. `audit`, and a `Watch` from an old revision, showed the former
sites, policy, token names and addresses.

**Cause.** Both filters compared tenant names.

**Fix.** A tenant reads nothing from before the revision that assigned its ID. That also covers audit entries stored by earlier
versions, which have no ID. Requests forwarded to the leader carry the tenant's ID.

**Cost.** A watch that resumes from before its tenant existed gets a full update.

**Test.** `TestNewTenantReadsNothingOfDeletedTenantWithItsName`.
