# Traffic left a backup site for a WireGuard router that received nothing

- **Found by:** an independent model tester of the clients.
- **Symptom:** when only the inbound direction of the router's line failed, the backup site had the traffic for 1 s. Then all was lost until the repair.
- **Cause:** any authentic datagram brought the tunnel up, and the router then counted as one that ignores [probes](bug-wireguard-liveness.md).
- **Fix:** if the site has a backup, only a complete handshake ends an outage that probes have found. A datagram from the router restarts the fast probes.
- **Cost:** up to ten probes a second during such an outage. If a silent router starts to ignore initiations, because it is under load or the PoP's clock
  was set back, the backup site keeps the traffic until the router answers or initiates a handshake.
- **Test:** `TestOwnerThatOnlySendsStaysDownUntilAHandshake`.
