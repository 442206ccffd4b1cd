# An uplink without a default route can count as a LAN (open)

- **Found by:** an independent model tester of the edge's routing.
- **Symptom:** beside a working uplink, a second one has had no default route since the edge started, and `uplinks` omits it or lists only its address.
  An ISP route on it that is at least as long as another site's prefix takes those packets in cleartext.
- **Cause:** in the routing table, it looks like any LAN.
- **Failed attempt:** counting the interface with a listed address as an uplink. A routed public address can be on the LAN's interface, and that site then lost all traffic.
- **Workaround:** list the uplink by its interface.
- **Test:** `TestUplinkWithoutDefaultRouteTakesNoPrefixOfTenant`, whose second assertion is expected to fail.
