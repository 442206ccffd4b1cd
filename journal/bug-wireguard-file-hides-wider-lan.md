# The printed WireGuard file hides a wider LAN route (open)

- **Found by:** an independent model tester of the clients.
- **Symptom:** a router with the LAN 10.7.0.0/24 and the prefix 10.7.0.0/25 loses that part of its LAN if another site covers it. A file of 0.2.0 works.
- **Cause:** the unreachable route [against a loop](bug-wireguard-loop.md) is longer than the LAN's.
- **Failed attempts:** independent model testers found a cleartext leak in each, so all are undone.
  - Rules that accepted any route outside the tunnel sent decrypted packets to an ISP's 10.0.0.0/8, and hid the router's policy routes.
  - Widening the unreachable route to a route of an interface with an address in the prefix leaked if that was the WAN. It also lost to a longer route of the tunnel.
  - Widening it only to a connected subnet did the same with an on-link /8.
- **Workaround:** route the prefix itself to the LAN.
- **Test:** `TestWireGuardFileKeepsAWiderLANRoute`. Its first assertion is expected to fail, and the others guard against those leaks.
