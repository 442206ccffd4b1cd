# A hub's wide `lan_routes` entry hid its connected subnets

- **Found by:** an independent model tester of the edge.
- **Symptom:** with `lan_routes` for 172.16.0.0/12, packets for the connected 172.20.0.0/24 looped between the hub's edge and its core router.
- **Cause:** beneath a default route, the throw route was only in the hub table. The gateway's route is in the tenant table, which comes first.
- **Fix:** a LAN route that is longer than the gateway's also gets a throw route in the tenant table.
- **Cost:** one route each.
- **Test:** `TestWideLANRouteOfAHubHidesNoConnectedSubnet`.
