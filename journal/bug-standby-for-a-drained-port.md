# A drained port made the status `degraded`

**Found by** an independent model tester of the operator's tools, once, in overlapping port drains. That run was not reproduced, but a simpler one was.

**Symptom.** A PoP's port was drained, and then stopped on one of its members. After 13 s, the status was `degraded`, with the incident "stays a standby".

**Cause.** A member with fewer working ports than a sibling is a standby, and the leader did not know which port it lacked. Members can also notice
one failure of a port at different times.

**Fix.** A standby reports if only a drained port has failed, also during the hold-down after its repair. That is no fault. Forwarding is unchanged.

**Rejected.** Ignoring every standby of a PoP with a drained port would hide the failure of another port.

**Unchanged.** `status --wait` and that member's `pop undrain` wait until it is active, because it could not take over from the next member of a rolling restart. A hold-down that
lasts 12 s beyond the port's undrain is a fault.

**Cost.** One field in the report, which 0.2.0 ignores.

**Tests.** `TestAStandbyForADrainedPortIsNoFault` and `TestStandbyReportsWhetherOnlyADrainedPortHasFailed`.
