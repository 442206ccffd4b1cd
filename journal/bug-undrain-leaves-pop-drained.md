# `pop undrain` succeeded and left the PoP drained

**Found by** an independent model tester of the operator's tools.

**Symptom.** After `pop drain iad/0` and `pop drain iad/1`, `pop undrain iad` printed "pop iad is undrained". The PoP carried
nothing, and its row in `status` was `up` without `(drained)`.

**Cause.** The command clears only the PoP's own drain and does not wait for drained members. The row showed only that drain.

**Fix.** The command fails before it writes, and names the members. It does not undrain them, because one may be about to stop.
The status of a PoP has a drain whenever the PoP is out of service.

**Cost.** If both a PoP and all its members are drained, a member must be undrained first.

**Tests.** `TestUndrainFailsWhileAllMembersAreDrained`, `TestPoPWhoseMembersAreAllDrainedHasADrainStatus`.
