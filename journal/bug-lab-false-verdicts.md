# The lab gave false verdicts (partly open)

**Found by** a model's review of the limits in the journal and the manual. Each made a run fail; none hid a failure.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A run was `valid` and failed when only the host had starved the nodes. | `valid` watched the emulator and the generator, which have priority. | The report of a failed run has a hint with over 5% steal time, or if other programs took over 10% of cores that were under 25% idle. It still fails, and stays `valid`. |
| A correct history was "not linearizable". | The search timed out, because each subset of concurrent reads is a state. | Revisions fix the order of writes, and a read can always be taken as early as it is legal. So one pass finds an order, and the search only explains a failure. |
| Packets of an old epoch were `mixed_epoch`. | A controller keeps two files of its log. | The lab keeps a link to each. |

**Cost.** The limits on starvation come from two earlier runs, at 1% and 14% steal, and are means over the run. A long run keeps all its epochs on disk and in memory.

**Still open.** The first three need a further exemption, which could hide real failures. One for the cuts that a maximum adjacency search finds worked, and was removed for that reason.

- Overload across a cut of the backbone counts as avoidable.
- A change binds a PoP as a whole, also a member that it cannot reach.
- The wait for a site's new key counts as an outage if the controller fails meanwhile. The lab reads the site's assignment after the write, because only that has the ID of a recreated site.
- One lost packet of under 100 exceeds the 1% limit. That is the rule as documented.
- Losses are dated by expected arrival, so after a collapse `bench/starvation` can print over 100% for a window.

**Tests.** `TestFailureOnAStarvedHostIsValidAndHasAHint`, `TestManyConcurrentReadsNeedNoSearch` and `TestEpochsOutlastTheRotationOfTheirLog`. `TestOverloadAcrossACutIsUnavoidable`, `TestChangeBindsNoMemberWithoutARouteToIt` and `TestEdgeWithANewKeyStartsWithoutTheController` are expected to fail.
