# A member that started behind a cut got no second copies

- **Found by:** an independent model tester of the clients.
- **Symptom:** with no direct path from the ingress, the death of the egress's first member cost `trading` 9 to 13 packets.
- **Cause:** the ingress had an old status of that member and none of the new one, and preferred members whose status was ready and had a weight.
- **Fix:** for members without a working link, the [notice of eligible members](bug-members-without-common-provider.md) overrides both.
- **Cost:** none. The notice has no weights, so first copies still prefer the member with a known weight.
- **Test:** `TestNoticeOverridesTheStatusesOfMembersWithoutADirectLink`.
