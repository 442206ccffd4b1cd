# A replica with a reset clock issued an expired certificate

**Found by** an independent model tester who checked a record of requests under faults.

**Symptom.** A PoP joined through a replica whose clock was 400 days behind. The join succeeded, and the PoP could never connect.

**Cause.** The expiry was a year after that replica's clock.

**Fix.** It is at least the expiry of the replica's own certificate. The other replicas accept that one, or the join could not commit.

**Cost.** A replica whose clock was once far ahead keeps issuing certificates with that later expiry. Revocation does not depend on expiry.

**Test.** `TestControllerWithAResetClockIssuesValidCertificates`.
