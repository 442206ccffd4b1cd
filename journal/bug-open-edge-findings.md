# Open: three faults of edges and backup sites

An independent model tester of clients showed each on real processes. No fix has been tried, and none has a test yet. The causes are from reading the code.

| Symptom | Cause |
| --- | --- |
| A provider's access path, or one uplink, falls to 1 or 2 Mbit/s behind a short queue. UDP flows stay there and lose about 70%, beside a clean alternative, and the status is healthy. Version 0.2.0 moved them in 0.4 s. | `shaper.OverloadLimiter` takes any queue with loss for [the site's own line](bug-overloaded-line.md). While it limits, loss does not count against the path, and its own drops renew the limit. |
| With members and a backbone of 70 ms, two-copy classes resume 660 to 980 ms after the active edge is killed. Version 0.2.0 took under 450 ms. | The ingress hedges while it doubts the site, and the new edge's quarantine drops every packet with [a third copy](bug-third-copy-at-two-edges.md). |
| In a split between the source's PoPs, a backup site in the standby PoP's part never takes over. The return of an owner in that part loses 1.9 s. | `selectStandbyTreatment` considers only the owner's PoPs. The second case was not traced. |
