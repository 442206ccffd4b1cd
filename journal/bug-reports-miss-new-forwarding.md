# Reports missed two changes of forwarding, and a port's recovery

**Found by** an independent model tester of the operator tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `trace` said `site unreachable` for a flow that a member delivers through its sibling. | The egress described only its own access link. | It shows the last hop as `avoided`, without a provider. |
| That member reported 0 packets a second, on which its drain relies. | A packet for a sibling was not counted. | It counts as transit. |
| `trace` said `delivered` for a flow to the source site, which the PoP drops. | The ingress's check was missing. | It says `no route`. |
| A port that was undrained right after its maintenance caused an incident of 1 s. | Its paths had yet to be probed. | A port has 7 s to recover, as a PoP has. |

**Cost.** A port that is still dead after its undrain is a fault 7 s later.

**Tests.** `TestTraceAndPacketRateCoverDeliveryThroughASibling`, `TestTraceOfAFlowToItsOwnSiteHasNoRoute` and `TestAnUndrainedPortHasTimeToRecover`.
