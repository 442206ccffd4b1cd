# The edge that gained the virtual address last does not stay active

**Open.** Found by a model's review of the manual against that of 0.2.0.

**Symptom.** If both edges hold the address and the LAN sends only through the earlier one, that one is active again after 2 s. No packet is lost in the test.

**Cause.** The edges see the same when [a standby is cut from its LAN](bug-standby-edge-without-lan.md), where the earlier rule lost all inbound traffic.
Restoring the rule would restore that outage. Telling the cases apart needs probes on the LAN, which were not built.

**Test.** `TestEdgeThatGainedTheAddressLastStaysActive`.
