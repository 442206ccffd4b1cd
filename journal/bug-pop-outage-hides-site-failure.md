# A PoP's outage hid a later failure of its site

**Found by** an independent model tester of the operator's tools.

**Symptom.** A site worked on its secondary PoP for 40 s of its primary's outage, and then its edge died. The only incident was that of the PoP.

**Cause.** A dead primary PoP explained every fault of the site.

**Fix.** A site that has used its secondary for 15 s depends on that one. Its incident ends when it returns, although it still lacks its primary.

**Rejected.** A separate incident whenever the secondary is up: a site that dies with its region, or reaches only its primary, belongs to the PoP's incident.

**Limit.** A site that fails within 15 s of its PoP or of an election still counts under the PoP.

**Cost.** One comparison per site and second.

**Test.** `TestADeadPoPExplainsNoLaterFailureOfItsSite`.
