# Members passed customer packets to each other in cleartext

- **Found by:** an independent model tester of the core.
- **Symptom:** a member without a link to an edge sent that site's packets readably to a sibling's provider address. So did one whose sibling had a site's WireGuard tunnel, also in 0.2.0.
- **Cause:** the packets were plain messages, and sessions between members only authenticate.
- **Fix:** they are sealed like the payload of a route. Version 0.2.0 cannot open that, so a WireGuard site's packets stay readable to a member whose current run has listed
  its routers without a marker. Before, the absence of a message selected that format, which a new tunnel, a restart or a lost datagram could cause.
- **Cost:** 44 bytes and one more encryption for each such packet.
- **Tests:** `TestMembersPassNoCustomerPacketInCleartext`, `TestOnlyAListOfVersion020SelectsCleartextPackets`.
