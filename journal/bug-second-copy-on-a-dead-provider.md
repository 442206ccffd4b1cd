# A second copy took a dead provider

- **Found by:** an independent model tester of the core.
- **Symptom:** without a controller, a split between a site's two PoPs lost every flow of one packet.
- **Cause:** the standby PoP sends the only useful copy as a second one. That took the link's second provider even if only the first worked.
- **Fix:** it takes the first provider then, also on an access link.
- **Cost:** a link with one working provider carries both copies.
- **Test:** `TestSecondCopyTakesNoFailedProviderBesideAWorkingOne`.
