# An owner's return beyond a split lost packets

This case remained after the fix for [a backup site beyond a split](bug-split-hides-backup-site.md), which an independent model tester of clients found.

- **Symptom:** when the owner's edge restarted in the standby PoP's part, 1.8 s of packets were lost.
- **Cause:** a new edge process needs both copies of a divergent packet for 2 s, and only one crosses the split. A flow with a backup site
  stays divergent, because only the active PoP may reach that site.
- **Fix:** the standby PoP keeps a diverted flow pinned to the backup site for 2 s after the owner's return.
- **Failed attempt:** starting those 2 s at the probe reply. The notice of the return comes earlier, and had already changed the pin.
- **Cost:** in a split, traffic returns 2 s later, also to an owner that has not restarted.
- **Test:** `TestOwnerThatReturnsBeyondASplitCausesNoOutage`.
