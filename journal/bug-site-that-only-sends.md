# A provider's outage stopped a site whose line only sent (fixed for calls)

- **Found by:** the lab's checker, in a model's sweep of overlapping faults in virtual time.
- **Symptom:** a site's line loses its inbound direction, and then a provider fails. Its outbound flows stopped until one fault ended, for 7.5 s in that run.
- **Cause:** an edge that hears no PoP sends to both, each on the last best provider. One time in four that is the same provider, and a site with one PoP always used one.
  No acknowledgement can show its failure.
- **Fix:** if the copies of a call have only one provider, the active PoP gets a further one on its second provider.
- **Failed attempt:** the same for all classes. An independent model tester found that an edge with one PoP then lost 16 to 18% of an upload at 85% of its line's rate,
  and that the queue of a line with a declared rate sent both copies on one provider. So `default` and bulk flows can still stop.
- **Not taken:** a copy on every provider, uplink and member. That multiplies the load of a line that may be down because it is overloaded.
  Moving a copy instead of adding one could choose a provider that had already failed.
- **Cost:** while no PoP answers, such an edge sends three copies of a call instead of two, or with one PoP two instead of one.
- **Test:** `TestSiteThatOnlySendsSurvivesAProviderOutage`. Its `default` flow is expected to fail.
