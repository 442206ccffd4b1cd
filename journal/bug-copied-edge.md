# A copied edge went unnoticed, or displaced the original

- **Found by:** the model that built the detection of copies, by reading it.
- **Symptom:** if only one of two hosts with one key had several uplinks, both stayed connected and `status` said nothing. If the original
  restarted while a refused copy ran, the copy took the site for good.
- **Cause:** runs were compared per peer, and a peer's name includes the uplink's index and flags. The earlier start time won, and after a
  restart that was the copy's.
- **Fix:** all uplinks of an edge share one record of its runs, and a new run ends the sessions of the previous one on each. A process that
  is refused as a copy announces the latest possible start time for 24 hours, so every PoP still makes the same choice.
- **Limit:** if both restart, the first to start wins. The start time is the host's own claim, so only revocation stops a thief.
- **Tests:** `TestCopiedEdgeWithOtherUplinksIsRefused`, `TestOriginalEdgeKeepsItsIdentityAcrossARestart`.
