# A PoP of several members spills late

**Open.** Found by repeated runs of `TestDefaultTrafficSpillsToTheSecondaryPoP`.

**Symptom.** All ports of a PoP are cut to below its `default` traffic. With two members, 2 of 100 runs lost 3 to 4% while stable. With three or four, 1 of 24 lost 1.7%. The limit is 1%.

**Cause.** Not traced. [Spill](spill.md#with-members) has the four causes that were fixed, and no further fix was tried.

**Test.** `TestDefaultTrafficToSeveralMembersSpillsInTime` has the seed of that run, and showed the bug in 1 of 5 runs.
