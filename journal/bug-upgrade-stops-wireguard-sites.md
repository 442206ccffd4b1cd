# The upgrade of a PoP stops its WireGuard sites (open)

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** after the restart that upgrades a PoP from 0.2.0, a router that sends was down for 15 s, and one that only receives for 99 s.
- **Cause:** a restarted PoP starts a handshake with each router in `routers.json`, which 0.2.0 does not write. The loss of the data directory has the same effect.
- **Why it stays:** the router's datagrams carry only a session index that died with the process, and a handshake needs the router's public key.
  A PoP could only guess, by sending a handshake for each of its routers to any address that sends it such a datagram. That would make it an amplifier, so it was not tried.
- **Workaround:** restart the router's tunnel, or switch it to its other PoP first.
- **Test:** `TestPoPWithoutStoredEndpointsReconnectsIdleWireGuardRouter`, expected to fail.
