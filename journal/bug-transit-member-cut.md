# A route flapped over a transit member that was cut off

- **Found by:** an independent model tester that checked a record of packets.
- **Symptom:** the flows that crossed that member lost about 40% for as long as the fault lasted.
- **Cause:** route probes had the flow label 0, so another member's replies ended the fault.
- **Fix:** a notice names the flow that caused it, and the route's probes take that flow's members.
- **Rejected:** putting the member on standby, with which one remote firewall could move a whole PoP's load to one machine.
- **Cost:** 5 bytes per notice. All flows leave the route, also those of its working members.
- **Test:** `TestCallsLeaveATransitMemberWithFaultyLinks`.
