# New flows went to a backup site after the owner had returned

- **Found by:** an independent model tester of edges.
- **Symptom:** after a pause, a sender's first packets reached the backup site, up to a minute after the owner's return.
- **Cause:** the faults of sites and routes were probed for 5 s after their last use, and believed for 60 s.
- **Fix:** a site that is down is probed for as long as it is remembered, and only evidence of the last 2 s selects a backup site. A route's
  fault that nothing has probed becomes a doubt.
- **Cost:** about one probe a second per site and PoP that is down. An idle ingress can still lag the return by that interval. Without fresh
  evidence, a packet goes to the owner and may be lost.
- **Test:** `TestBackupSiteGetsNoPacketAfterAnIdleSenderMissedTheOwnersReturn`.
