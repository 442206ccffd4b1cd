# A withdrawn prefix cut a part of a LAN off from its gateway

- **Found by:** an independent model tester of the clients.
- **Symptom:** a site gave up 192.168.5.0/25 of its LAN 192.168.5.0/24. Those hosts lost their gateway and the Internet.
- **Cause:** a withdrawn prefix counted as another site's, so it was longer than the LAN route and took the replies into the overlay.
- **Fix:** a connected subnet of a LAN yields only to a longer prefix that a site has. A wider route with a gateway still yields to a withdrawn
  prefix, because that router may send it to an ISP.
- **Failed attempt:** any connected subnet. An independent model tester found a leak to the on-link 10.0.0.0/8 of an uplink that had no default route and was listed by address.
  Such an address now marks its interface as an uplink, and a subnet wider than /24 or /64 needs an address of the site on its interface.
- **Tests:** `TestWithdrawnPrefixYieldsOnlyToConnectedSubnet`, `TestUplinkWithoutDefaultRouteTakesNoPrefixOfTenant`.
