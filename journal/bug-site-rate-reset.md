# A tenant doubled its rate by rewriting its site

**Found by** independent model testers of tenant isolation and of object lifecycles. A site with `upload_mbps: 10` sent 19 Mbit/s.

**Cause.** Each change of a site, and each attachment, replaced its buckets with empty ones.

**Fix.** A PoP keeps the buckets until the site is deleted, and only sets their rates.

**Cost.** None.

**Test.** `TestSiteUpdatesDoNotRaiseContractedRate`.
