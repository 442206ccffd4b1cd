# A backup site beyond a split never took over

- **Found by:** an independent model tester of clients.
- **Symptom:** the backbone was split between a source's two PoPs. When the owner in the active PoP's part died, everything was lost, although the standby PoP reached the backup site.
- **Cause:** the ingress diverted a flow only if a PoP of the owner was beyond the split.
- **Fix:** once the owner has failed, it also does so for a PoP of the backup site, unless it reaches that site itself.
- **Cost:** none outside a split.
- **Test:** `TestBackupSiteBeyondASplitTakesOver`.

## The owner's return

- **Symptom:** when the owner's edge restarted in the standby PoP's part, 1.8 s of packets were lost.
- **Cause:** a new edge process needs both copies of a divergent packet for 2 s, and only one crosses the split. A flow with a backup site
  stays divergent, because only the active PoP may reach that site.
- **Fix:** the standby PoP keeps a diverted flow pinned to the backup site for 2 s after the owner's return.
- **Failed attempt:** starting those 2 s at the probe reply. The notice of the return comes earlier, and had already changed the pin.
- **Cost:** in a split, traffic returns 2 s later, also to an owner that has not restarted.
- **Test:** `TestOwnerThatReturnsBeyondASplitCausesNoOutage`.
