# A backup site beyond a split never took over

- **Found by:** an independent model tester of clients.
- **Symptom:** the backbone was split between a source's two PoPs. When the owner in the active PoP's part died, everything was lost, although the standby PoP reached the backup site.
- **Cause:** the ingress diverted a flow only if a PoP of the owner was beyond the split.
- **Fix:** once the owner has failed, it also does so for a PoP of the backup site, unless it reaches that site itself.
- **Cost:** none outside a split.
- **Test:** `TestBackupSiteBeyondASplitTakesOver`.
