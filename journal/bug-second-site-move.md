# A second move of a site lost its inbound packets

**Found by** an independent model tester of the core.

**Symptom.** A site was moved, and at once moved again. It lost every inbound packet for 0.2 to 0.4 s.

**Cause.** An ingress remembered only the site's last two assignments. The edge had not yet connected to either.

**Fix.** A move keeps the PoPs that the site left in the last 20 s, and the time since which each new one needs a probe.
A change of order or a removal during a move used to wait for its end, and now applies at once.

**Cost.** Two small maps per moving site at each PoP.

**Test.** `TestSecondMoveOfASiteLosesNothing`.
