# A second drain made the first one unsafe

**Found by** an independent model tester of the operator tools.

**Symptom.** Draining a busy site's primary PoP and then its secondary reported both as safe to stop. So did the two members of a last PoP. Stopping both lost every packet.

**Cause.** Among drained PoPs an edge takes the first, so the second drain sent the site back to the first PoP. Each drain looked only at its own packets and routes.

**Fix.** Among drained PoPs, members and ports, edges, ingresses and the solver prefer the one that was drained last, so that drain waits.
A node that starts after both drains does not know their order. For that case a drain also waits while one of its sites has no undrained member and one that was drained before carries packets.

The first attempt had only the second rule. The later drain waited, but stopping the first PoP still lost 3% of 200 pings, because the site had returned to it.
Making every drain wait for all others was not built: one that cannot finish would block maintenance everywhere.

**Cost.** A status request scans the sites once for each drained PoP or member.

**Tests.** `TestSecondDrainOfASiteKeepsTheFirstSafe`, `TestBothMembersOfALastPoPAreNeverBothSafe` and `TestRoutesStayOnTheTransitPoPThatWasDrainedLast`.
