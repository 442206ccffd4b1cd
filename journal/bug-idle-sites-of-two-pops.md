# With two PoPs, idle sites lost packets long after a provider's outage

- **Found by:** an independent model tester of the core.
- **Symptom:** the first packets to an idle site were lost, up to 30 s after the provider had failed.
- **Cause:** a port is down only on evidence from two peers, and a PoP probes no idle edge. So a PoP with one neighbor kept the failed provider for its access links.
- **Fix:** when a path to its only reachable neighbor fails, a PoP checks the paths to all its edges.
- **Cost:** one check of each access link per such failure, within the scheduler's limits. An unused metered uplink is not checked.
- **Test:** `TestIdleSitesOfTwoPoPsLoseNothingAfterAProviderOutage`.
