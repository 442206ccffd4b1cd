# A packet with three copies reached two edges, or two runs of one

- **Found by:** the model that built two edges, on paper, for a cable cut during a handover. A hedge behind a PoP with members is enough.
- **Symptom:** while PoPs disagreed on the active edge, both edges delivered a trading packet. So did an edge before and after its restart.
- **Cause:** a new edge process takes a copy 0 and a copy 1 as proof that the previous one has none, but several copies could have the number 1.
- **Fix:** an ingress that knows of a third copy marks its copies, and an edge in quarantine ignores those. The mark takes the unused provider
  of the first segment, so nodes of 0.2.0 forward it.
- **Failed attempt:** at most two copies towards sites with two edges, or else no copy 0. That cost usage its bytes, and left the restart of a
  single edge, of which an ingress knows nothing.
- **Cost:** for 2 s after a restart and 3 s after a takeover, an edge drops the packets with three or more copies.
- **Tests:** `TestPacketWithMoreThanTwoCopiesReachesOneEdge`, `TestPacketWithMoreThanTwoCopiesReachesOneRunOfAnEdge`.
