# The PoP dropped a WireGuard router's ICMP errors

- **Found by:** an independent model tester of clients.
- **Symptom:** TCP to a WireGuard site's LAN with an MTU of 1,300 carried nothing.
- **Cause:** a router whose tunnel has no address sends "too big" from its WAN address, which the PoP dropped as spoofed.
- **Fix:** as an edge does, the PoP gives such an error the destination of the packet that it quotes as its source, and checks that. This needs no change on the router.
- **Cost:** a second classification of those errors.
- **Test:** `TestTCPReachesAWireGuardLANWithSmallerMTU`.
