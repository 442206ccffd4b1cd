# An edge mishandled nexthop objects

Independent model testers of the operator's tools and of recent fixes found both cases.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With `nexthop_compat_mode=0`, a LAN behind a route with `nhid` was unreachable. | The kernel lists such a route without its interface, which therefore stayed outside the [group of LANs](bug-edge-stopped-narrow-uplink-route.md). | The edge resolves the objects. On such a host, that costs a second dump of the routes in each pass. | `TestRoutesWithNexthopObjectsHaveTheirLinks` |
| A host without IPv6 was never ready in a tenant with over 1,024 IPv6 ranges. | The edge ignored the failure to add its blackhole nexthop, but not that of the routes to it. | The nexthop's error decides for those routes. | `TestHostWithoutIPv6IsCompleteWithManyIPv6Ranges` |
