# An edge loaded the older of its two stored assignments

- **Found by:** an independent model tester of the edge.
- **Symptom:** an edge learned a hub's default route while its data volume was full. After a reboot, 20 of 20 packets for the hub left by the uplink.
- **Cause:** any readable copy in the data directory was preferred to that in the credentials directory.
- **Fix:** the copy with the later generation and revision is loaded.
- **Cost:** none.
- **Test:** `TestNewerOfTheStoredAssignmentsIsLoaded`.
