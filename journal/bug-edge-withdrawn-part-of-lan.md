# A withdrawn prefix cuts a part of a LAN off from its gateway (open)

- **Found by:** an independent model tester of the clients.
- **Symptom:** a site gave up 192.168.5.0/25 of its LAN 192.168.5.0/24. Those hosts lost their gateway and the Internet.
- **Cause:** a withdrawn prefix counts as another site's, so it is longer than the LAN route and takes the replies into the overlay.
- **Failed attempts:** letting it yield to any connected subnet leaked cleartext to the on-link 10.0.0.0/8 of an uplink without a default route. Requiring a small subnet, or
  an address of the site, still leaked on an edge with one interface. Independent model testers found both, and both are undone.
- **Tests:** `TestWithdrawnPrefixYieldsOnlyToConnectedSubnet`, expected to fail. `TestWithdrawnPrefixStaysOffAnUplinkWithASiteAddress` guards against the second leak.
