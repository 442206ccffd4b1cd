# A revoked PoP kept delivering to a site that had just left it

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** about 400 packets of a revoked site arrived through a revoked PoP, 4 to 14 s after both revocations.
- **Cause:** an edge keeps a former PoP for 40 s, and saw only the revocation of a PoP in its assignment.
- **Fix:** the edge asks its active and standby PoPs each second about the keys of its former ones.
- **Cost:** two small datagrams a second per former PoP. A PoP of 0.2.0 counts them as malformed.
- **Tests:** `TestEdgeDropsFormerPoPWhenItIsRevoked`.
