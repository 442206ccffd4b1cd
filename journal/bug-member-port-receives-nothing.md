# A member's port that received nothing counted as working

**Found by** an independent model tester of the operator's tools.

**Symptom.** The status stayed `healthy`, the member `active`, and its `vasterline_pop_port_down` 0.

**Cause.** A port worked if what it sent was acknowledged, and peers send those acknowledgements through another provider. Only the designated member's inbound paths are reported.

**Fix.** If a member's port has delivered, but no acknowledgement has arrived on it for 5 s, the member checks its links to all other PoPs twice. Without an answer on that port 2 s later, it counts as failed.
The member then goes on standby, which the status reports after 12 s.

**Cost.** One atomic store per acknowledgement. While the only peers that a member probes often cannot answer on a port, it checks all its links every 5 s.

**Limit.** A member without traffic probes every 25 s, and may notice the failure or the repair that much later.

**Test.** `TestMemberWhosePortReceivesNothingBecomesAStandby`.
