# Decrypted packets left by an uplink's route inside a LAN route

- **Found by:** an independent model tester of the edge, as two leads from the code.
- **Symptom:** with a LAN route 10.0.0.0/8 and an ISP route 10.50.0.0/16, a decrypted packet for 10.50.0.1 took the uplink until the edge had learned
  that prefix. A second uplink that `dhclient` had given a route within the site's prefixes became a LAN when its default route expired.
- **Cause:** the rule for a LAN route accepts every longer route, and the edge refused those only within the tenant's prefixes. The script of
  `dhclient` adds routes with the protocol `boot`, like an operator.
- **Fix:** table 7403, which only decrypted packets pass, refuses the other routes of uplinks within those rules. A `boot` route counts as DHCP's
  if its interface has an IPv4 address that expires.
- **Limit:** a DHCP client that sets neither a protocol nor a lifetime looks like static configuration. Its interface must be listed in `uplinks`.
- **Cost:** one more lookup per decrypted packet on a host with such a route.
- **Tests:** `TestDecryptedPacketForUnknownPrefixTakesNoRouteOfUplink`, `TestUplinkOfDhclientNeverBecomesLAN`.
