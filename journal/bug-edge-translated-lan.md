# The edge refused decrypted packets that its host translated to another LAN

- **Found by:** an independent model tester of the clients.
- **Symptom:** a container behind DNAT or masquerading, on a subnet outside the tenant's prefixes, lost all packets from other sites. It worked with 0.2.0.
- **Cause:** the [fix of the gaps in the rules](bug-edge-guard-gaps.md) looked up only the LAN routes that overlap the tenant's prefixes, and refused other decrypted packets.
- **Fix:** every other LAN route has a rule for decrypted packets, unless it is link-local or the host has no uplink yet.
- **Open:** a `tun.network_namespace` without a default route never has an uplink. Adding the rules there leaked packets to an ISP's route when the container's link failed, and is undone. The second test is expected to fail.
- **Cost:** a forwarded packet passes a rule per such route, of at most 256.
- **Failed attempt:** the rules and the interface group of the other LAN routes. An independent model tester found that a second uplink without a default route
  joined that group, and leaked while the edge was stopped.
- **Tests:** `TestDecryptedPacketReachesLANOutsideTenantPrefixes`, `TestDecryptedPacketReachesTranslatedLANInNamespaceWithoutUplink`.
