# A join error named another tenant's site

**Found by** an independent model tester of tenant isolation. A join with the public key of another tenant's site was refused with
that site's name.

**Cause.** The error for a duplicate claim always named its holder.

**Fix.** The error omits a holder outside the actor's tenant.

**Cost.** None.

**Test.** `TestJoinErrorNamesNoSiteOfAnotherTenant`.
