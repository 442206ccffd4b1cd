# The borrowed address takes the host's LAN multicast (open)

- **Found by:** an independent model tester of the clients.
- **Symptom:** a program on the edge's host that selects its LAN by IPv4 address sends multicast and 255.255.255.255 into the TUN device, and joins groups there.
  With `tun.addresses` it does not.
- **Cause:** the device borrows the LAN's address, and Linux resolves an address to the interface that gained it last.
- **Failed attempt:** a preferred source on the routes instead of the address, set up with `ip` in a namespace. Multicast took the LAN, but masquerading into the overlay chose the uplink's
  address, which the PoP refuses. A loose reverse-path filter also became strict on the device.
- **Rejected:** adding the address to the LAN interface a second time. That copy would outlive a VRRP or DHCP address while the edge is stopped.
- **Test:** `TestBorrowedAddressLeavesMulticastOnLAN`, which is expected to fail.
