# Without a controller, a drained PoP was no last resort

- **Found by:** an independent model tester of the core.
- **Symptom:** a PoP was drained but running, the controller was lost, and the only other link between two PoPs failed. All their traffic stopped until the repair.
- **Cause:** neither backups nor local detours crossed a drained PoP, so only a new epoch could use it.
- **Fix:** where no other backup exists, the solver adds one through a drained PoP. The ingress takes it only when every other route has failed, and never for a hedge or a second copy.
- **Rejected:** a list of drained PoPs in each table would change its digest, which PoPs of 0.2.0 verify.
- **Cost:** a PoP of 0.2.0 treats such a backup like any other. Two faults can still need the controller.
- **Tests:** `TestDrainedTransitPoPIsTheLastResortWithoutTheController` and `TestBackupThroughADrainedPoPWaitsUntilAllOtherRoutesHaveFailed`.
