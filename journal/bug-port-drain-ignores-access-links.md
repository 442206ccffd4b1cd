# A port was safe to stop while links used it

**Found by** an independent model tester of the operator tools. With the PoP's other port in hold-down, disconnecting the drained one lost 4 to 9 voice pings.

**Cause.** A link ranked a drained path above one in hold-down, and level with one that had missed a probe. The drain looked only at the planned backbone routes,
and so knew neither access links nor a link's own choice of provider.

**Fix.** A link takes a drained path only if no other delivers as well. Each member reports whether a customer packet has depended on a drained port in the
last 2 s, in either direction, and the drain waits for that. Second copies do not count, because stopping the port does not lose their packets.

**Cost.** A port's drain no longer finishes while a busy site reaches the PoP only through it. Traffic can move to a port that is flapping. Each packet sets
one bit in its worker; that was not measured. PoPs of 0.2.0 report no use.

**Tests.** `TestDrainedPortYieldsToPortsInHoldDown`, `TestPortDrainWaitsForAccessLinksWithoutAnotherPort` and `TestPortDrainIgnoresSecondCopies`.
