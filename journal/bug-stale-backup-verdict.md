# New flows went to a backup site after the owner had returned

- **Found by:** an independent model tester of edges.
- **Symptom:** after a pause, a sender's first packets reached the backup site, up to a minute after the owner's return.
- **Cause:** the faults of sites and routes were probed for 5 s after their last use, and believed for 60 s.
- **Fix:** a site that is down is probed for as long as it is remembered, and only evidence of the last 2 s selects a backup site. A route's
  fault that nothing has probed becomes a doubt.
- **Cost:** about one probe a second per site and PoP that is down. Without fresh evidence, a packet goes to the owner and may be lost.
- **Test:** `TestBackupSiteGetsNoPacketAfterAnIdleSenderMissedTheOwnersReturn`.

## Two more cases

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An idle ingress used the backup site for up to 2 s after the owner's return. | It learned of the return only from its next slow probe. | The owner's PoP notifies each member that it has told of the failure. That makes the grade stale, and causes a probe. A lost notice leaves the old bound. | `TestIdleIngressLearnsAtOnceThatTheOwnerHasReturned` |
| The backup site got up to 200 ms of traffic while the owner's standby edge took over. An independent model tester found this. | The PoPs reported the site as down until the standby's claim arrived. | For 3 s after the active edge was last heard, a PoP that reaches the other edge reports only a doubt. | `TestBackupSiteGetsNothingDuringATakeoverBetweenEdges` |
| That fix delayed the backup site to 3 s if the standby had only a metered uplink. An independent model tester found this. | No PoP probed the dead standby. | A doubt about the active edge checks the other. | `TestBackupSiteTakesOverFromAnOwnerWithAMeteredStandby` |
