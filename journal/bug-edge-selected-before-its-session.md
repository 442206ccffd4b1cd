# A PoP selected the active edge before its session worked

- **Found by:** an independent model tester of clients.
- **Symptom:** after a drain, restart and undrain, packets to a site with two edges were lost for 20 to 30 ms in 5 of 20 rounds.
- **Cause:** the standby connected first and reported the claim. The PoP then selected the claimed edge at its initiation, a round trip before the session was usable.
- **Fix:** an edge that attaches replaces the other one only with its first status, or with a new claim.
- **Cost:** the standby gets the site's packets for one more round trip.
- **Test:** `TestActiveEdgeThatConnectsAfterTheStandbyLosesNothing`.
