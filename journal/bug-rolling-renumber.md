# A quick rolling change of the replicas' ports stopped the cluster

- **Found by:** an independent model tester of the replicated store.
- **Symptom:** each replica restarted with a new port as soon as the previous one was ready. All three then stayed without a majority.
- **Cause:** a replica was ready at once, but registered its addresses after 5 s. Until then only its peers' memory had them.
- **Fix:** it registers as soon as it serves, and is ready only afterwards.
- **Cost:** such a restart takes up to 0.5 s longer.
- **Test:** `TestRollingChangeOfAddressesThatWaitsForReadinessKeepsTheMajority`.
