# A rolling restart lost the first packet to an idle site

- **Found by:** an independent model tester of operator tools.
- **Symptom:** after the secondary had restarted and the drained primary had stopped, a new flow lost one packet.
- **Cause:** the ingress preferred the drained PoP, whose idle link still looked healthy, to one that no probe had confirmed.
- **Fix:** the unconfirmed PoP gets a copy meanwhile.
- **Cost:** two copies for a round trip, only while one PoP of the site is drained.
- **Test:** `TestRollingRestartOfBothPoPsLosesNoFirstPacket`.
