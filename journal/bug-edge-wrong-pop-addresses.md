# Wrong PoP addresses stranded an edge after their correction

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** a manifest gave both PoPs of a site a wrong port. No reply came in the 60 s after it was corrected.
- **Cause:** the edge replaced working addresses with untested ones, and could learn of the correction only through them.
- **Fix:** a link keeps its previous addresses, also on disk, until the new ones work. While it is down, it tries each set for 8 s in turn.
- **Cost:** a PoP that starts late at its new addresses may be found up to 8 s later.
- **Tests:** `TestEdgeOutlastsWrongAddressesOfItsPoP`.
