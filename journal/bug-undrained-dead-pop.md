# A dead PoP was healthy after its undrain

**Found by** an independent model tester of configuration changes. The status stayed `healthy` for 60 s.

**Cause.** A drain dropped the PoP's startup record, so the undrain granted the minute of a new node.

**Fix.** The record outlasts the drain. An undrain grants 7 s, because a rolling restart may undrain before the process is up.

**Test.** `TestAnUndrainedPoPThatStaysDownIsAnOutage`.
