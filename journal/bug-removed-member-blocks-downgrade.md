# A removed member 0 blocked the downgrade of another PoP

**Found by** an independent model tester of the operator's tools.

**Symptom.** Two PoPs removed member 0 as the manual says. `status` showed no drain, but a third PoP that returned to 0.2.0 got no configuration.

**Cause.** Member 0 cannot be deleted, so it stays drained after its revocation. Those drains overlapped, which kept the feature `Pop.drain_order` in use.

**Fix.** A member 0 without an identity has no drain order, and gives none to other drains.

**Rejected.** Ending the drain at the revocation: a replacement would get traffic before its `pop undrain`, unlike that of any other member.

**Cost.** That replacement counts as the earliest drain until then.

**Test.** `TestRemovedFirstMemberOverlapsNoDrain`.
