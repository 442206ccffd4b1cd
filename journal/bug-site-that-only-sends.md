# A provider's outage stopped a site whose line only sent (open)

- **Found by:** the lab's checker, in a model's sweep of overlapping faults in virtual time.
- **Symptom:** a site's line loses its inbound direction, and then a provider fails. Its outbound flows stopped until one fault ended, for 7.5 s in that run.
- **Cause:** an edge that hears no PoP sends to both, each on the last best provider. One time in four that is the same provider, and a site with one PoP always used one.
  No acknowledgement can show its failure.
- **Failed attempt:** a further copy to the active PoP on its second provider. An independent model tester found that an edge with one PoP then lost 16 to 18% of an upload at 85% of its line's rate,
  and that the queue of a line with a declared rate sent both copies on one provider.
- **Failed attempt:** the same for calls only. With calls at 30% of the line, another tester's upload lost 51 to 65%. That needs one fault and this bug two, so it was undone.
- **Not taken:** a copy on every provider, uplink and member. That multiplies the load of a line that may be down because it is overloaded.
  Moving a copy instead of adding one could choose a provider that had already failed.
- **Test:** `TestSiteThatOnlySendsSurvivesAProviderOutage`, which is expected to fail.
