# A split lost the first packet of every flow

- **Found by:** an independent model tester that checked a record of packets.
- **Symptom:** while a site's two PoPs were separated, no DNS query reached the far part.
- **Cause:** a diversion was a hint for one flow, and the packet that caused it was dropped.
- **Fix:** the PoP's status tells the edge of the split. The edge then sends each flow to both PoPs until it has a hint.
- **Rejected:** reporting a split at once. `TestHerdAndRestartLoseNothingOnASmallPath` then lost packets at a restart in 16 of 16 runs, so
  the link must have been down for 400 ms.
- **Cost:** in a split, one hint per flow, and two copies for a round trip. The edge learns of it with its next probe.
- **Test:** `TestSiteUsesItsOtherPoPAcrossASplit`.
