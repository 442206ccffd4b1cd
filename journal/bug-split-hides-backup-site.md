# A backup site beyond a split never took over (partly open)

- **Found by:** an independent model tester of clients.
- **Symptom:** the backbone was split between a source's two PoPs. When the owner in the active PoP's part died, everything was lost, although the standby PoP reached the backup site.
- **Cause:** the ingress diverted a flow only if a PoP of the owner was beyond the split.
- **Fix:** once the owner has failed, it also does so for a PoP of the backup site, unless it reaches that site itself.
- **Cost:** none outside a split.
- **Test:** `TestBackupSiteBeyondASplitTakesOver`.

## Open

If the owner's edge restarts in the standby PoP's part, about 1.8 s of packets are lost (`TestOwnerThatReturnsBeyondASplitCausesNoOutage`, marked as expected to fail).
The likely cause, which was not traced, is the quarantine of a new edge process: it needs both copies of a divergent packet, and only one crosses the split. A flow with a backup site
stays divergent, because only the active PoP may reach that site. No fix has been tried.
