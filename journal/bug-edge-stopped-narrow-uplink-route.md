# Open: a stopped edge takes an uplink's route within the site's prefixes for a LAN route

- **Found by:** a model, while fixing the gaps in the rules.
- **Symptom:** while the edge is not running, an ISP adds a route such as 10.2.8.0/24 within the site's own 10.2.0.0/16. Packets from the
  LAN for that subnet take the uplink until the edge starts. Other sites' prefixes outside the site's own are not affected.
  An independent model tester of the edge showed the same for a slightly wider route, where over 256 LAN ranges share rules.
- **Cause:** a rule can select the main table's result by its length, but not by its interface, and `edge guard` runs before the interfaces
  have routes.
- **Rejected:** refusing the site's own prefixes until the edge runs makes a host with a broken edge unreachable from its LAN. It was not built.
- **Failed attempt:** in a namespace, the uplink got an interface group, and the LAN rule `suppress_ifgroup`. That refused the ISP's route, but the packet took
  the uplink again once the interface was recreated, as PPPoE does and as at every boot.
- **Tests:** `TestNarrowRouteOfUplinkWhileEdgeIsStopped`, marked as expected to fail.
