# A packet with three copies reached both edges of a site

- **Found by:** the model that built two edges, on paper, for a cable cut during a handover. A hedge behind a PoP with members is enough.
- **Symptom:** while PoPs disagreed on the active edge, both edges delivered a trading packet.
- **Cause:** the new edge takes a copy 0 and a copy 1 as proof that the old edge has none, but several copies could have the number 1.
- **Fix:** towards a site with two edges, a packet with a copy 0 has at most one other copy. If the source's edge has made two, each ingress
  moves its copy instead of hedging it. An ingress that adds several copies, for a search, a one-way link or a drain, numbers all of them 1.
- **Cost:** an edge in quarantine drops the packets that have no copy 0, and usage omits them.
- **Limit:** the same proof serves a single edge for 2 s after its restart. There, it fails if a third copy reached the previous run and the
  two others are delayed until the new run has connected. No test has produced that. An ingress cannot know of the restart, and a flag for
  further copies has no room in a header that 0.2.0 accepts.
- **Test:** `TestPacketWithMoreThanTwoCopiesReachesOneEdge`.
