# A PoP that lacked a feature in use got updates

**Found by** an independent model tester of the operator tools.

**Symptom.** A PoP returned to 0.1.0 while a site had `upload_mbps`. It ignored the limit, and got new revisions and routes.

**Cause.** The leader checked only the objects in an update, not those that the PoP had stored.

**Fix.** The subscription of a PoP that lacks any feature is checked against the whole configuration.

**Cost.** One pass over the objects for each revision at which such a PoP subscribes.

**Test.** `TestDowngradedPoPGetsNoUpdateWhileAStoredObjectUsesAFeature`.
