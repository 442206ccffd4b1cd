# A second drain made the first one unsafe

**Found by** an independent model tester of the operator tools.

**Symptom.** Draining a busy site's primary PoP and then its secondary reported both as safe to stop. So did the two members of a last PoP. Stopping both lost every packet.

**Cause.** Among drained PoPs an edge takes the first, so the second drain sent the site back to the first PoP. Each drain looked only at its own packets and routes.

**Fix.** A drain waits while one of its sites has no undrained member and a drained one carries packets. It also waits while a route uses another drained PoP or port for which it could stand in.

Not built: making every drain wait for all others. One drain that cannot finish would block maintenance everywhere. Keeping the edge on its current PoP would not cover a restart of that edge.

**Cost.** A status request scans the sites once for each drained PoP or member.

**Tests.** `TestSecondDrainWaitsWhileItsSiteUsesTheFirstDrainedPoP`, `TestBothMembersOfALastPoPAreNeverBothSafe` and `TestLaterDrainWaitsWhileItsRoutesUseAnEarlierDrainedPoP`.
