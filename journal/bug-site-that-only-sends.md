# A provider's outage stopped a site whose line only sent

- **Found by:** the lab's checker, in a model's sweep of overlapping faults in virtual time.
- **Symptom:** a site's line loses its inbound direction, and then a provider fails. Its outbound flows stopped until one fault ended, for 7.5 s in that run.
- **Cause:** an edge that hears no PoP sends to both, each on the last best provider. One time in four that is the same provider, and a site with one PoP always used one.
  No acknowledgement can show its failure.
- **Fix:** if the copies have only one provider, the active PoP gets a further one on its second provider.
- **Not taken:** a copy on every provider, uplink and member. That multiplies the load of a line that may be down because it is overloaded.
  Moving a copy instead of adding one could choose a provider that had already failed.
- **Cost:** while no PoP answers, such an edge sends three copies instead of two, or with one PoP two instead of one.
- **Test:** `TestSiteThatOnlySendsSurvivesAProviderOutage`.
