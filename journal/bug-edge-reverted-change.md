# An edge kept a change that had been undone

- **Found by:** independent model testers of edges and of life cycles.
- **Symptom:** a hub's route was withdrawn and restored as the primary PoP died. The edge stayed without it, was ready, and sent to the
  uplink.
- **Cause:** a PoP's digest was compared with the last one from that PoP, although another PoP had replaced the assignment since.
- **Fix:** an assignment with new content invalidates what was fetched from the other PoPs. A PoP that answers with an older, different
  assignment is asked again each second.
- **Cost:** one small request to each other member after a change.
- **Tests:** `TestEdgeLearnsFromItsOtherPoPThatAChangeWasUndone`.
