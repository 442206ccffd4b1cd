# A second drain made the first one unsafe

**Found by** an independent model tester of the operator tools.

**Symptom.** Draining a busy site's primary PoP and then its secondary reported both as safe to stop. So did the two members of a last PoP. Stopping both lost every packet.

**Cause.** Among drained PoPs an edge takes the first, so the second drain sent the site back to the first PoP. Each drain looked only at its own packets and routes.

**Fix.** Among drained PoPs, members and ports, edges, ingresses and the solver prefer the one that was drained last, so that drain waits.
At first each node ranked the drains as it saw them begin, so one that started later, or a new leader, could take the earlier one. The controller now
stores a `drain_order` with each drain that overlaps another. The revision of the object would not do: members and ports share it, and any edit raises it.
Nodes of 0.2.0 refuse unknown fields, so there is no order while a PoP runs that version, and an edge gets it only on request. For those cases a drain also waits while one of its sites has no undrained member and one that was drained before carries packets.

Another tester found that a PoP whose members were all drained outranked one that was drained later. It now counts as drained since its last member's drain
(`TestPoPWhoseMembersAreAllDrainedYieldsToALaterDrain`).

The first attempt had only the second rule. The later drain waited, but stopping the first PoP still lost 3% of 200 pings, because the site had returned to it.
Making every drain wait for all others was not built: one that cannot finish would block maintenance everywhere.

**Cost.** A status request scans the sites once for each drained PoP or member. A PoP cannot return to 0.2.0 while a drain has an order.

**Tests.** `TestSecondDrainOfASiteKeepsTheFirstSafe`, `TestBothMembersOfALastPoPAreNeverBothSafe`, `TestRoutesStayOnTheTransitPoPThatWasDrainedLast`,
`TestOverlappingDrainsGetAnOrder`, `TestNodesThatStartAfterTwoDrainsAvoidTheEarlierPoP`, `TestNodesThatStartAfterTwoDrainsAvoidTheEarlierMember` and `TestLinksTakeThePortThatWasDrainedLast`.
