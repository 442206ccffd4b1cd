# Calls stayed on a lossy member, and sites returned to a lossy PoP

- **Found by:** an independent model tester that checked a record of packets.
- **Symptom:** calls through one lossy transit member never moved. An edge of a lossy PoP with two members changed PoP about once a second.
- **Cause:** only the designated members' link was acted on, and any other forgot its loss 3 s after traffic had left.
- **Fix:** a sender takes its flows from a member whose link has been lossy for 1.5 s. A transit member whose own link is lossy sends a
  notice. A link without a clean path keeps testing.
- **Cost:** those tests, within the rate for measurements.
- **Test:** `TestCallsLeaveATransitMemberWithFaultyLinks`, `TestSiteStaysAwayFromALossyPoPWithMembers`.
