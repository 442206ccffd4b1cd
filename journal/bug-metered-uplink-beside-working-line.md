# A metered uplink carries traffic while the other line reaches the secondary PoP (open)

- **Found by:** an independent model tester of the clients.
- **Symptom:** the unmetered uplink is cut off from the primary PoP only. The metered one then carries 99% of the bytes, in both directions. No flow stops.
- **Cause:** the edge and the ingress choose a PoP by the state of its best uplink, and ignore that it is metered.
- **Attempt:** the edge ranked such a PoP lower, and the PoP graded its access link as avoided. That passed the test. But each ordinary failure and repair of the unmetered
  line then changed the site's PoP twice, in 6 of 6 seeds, without further loss. By reading, that grade also takes every site on its backup off the flow cache, and causes notices and
  probes for as long as it lasts. That load was not measured at full scale, so the change was not kept.
- **Test:** `TestMeteredBackupIsIdleWhileTheOtherUplinkReachesOnePoP`, which is expected to fail.
