# In a split, traffic went to the backup site of a reachable owner

- **Found by:** an independent model tester of the core.
- **Symptom:** a provider failure split the source's two PoPs. For the whole fault, its packets reached the backup site, although its
  standby PoP reached the owner.
- **Cause:** the ingress chose the backup site first. That worked, so it saw no reason to divert the flow.
- **Fix:** the diversion is decided for the owner. The standby PoP then chooses, and pins the backup site if it does not reach the owner
  either, so that the active PoP's copy can get there. An edge without a working standby says so, and the active PoP chooses.
- **Cost:** if the owner is down during a split, each address loses two round trips to the PoPs, and a flow of one packet gets through
  only while a longer one keeps the pin. The source's edge must run 0.3.0.
- **Test:** `TestSplitSendsNothingToTheBackupSiteOfAReachableOwner`.
