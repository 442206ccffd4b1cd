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

## Open

An independent model tester of clients showed that this cost delays a takeover. With members and a backbone of 70 ms, two-copy classes resume 660 to 980 ms after the active edge
is killed, and in under 450 ms with version 0.2.0. The ingress hedges until a probe confirms the site, which makes a third copy. Accepting those would restore the duplicates,
and no other fix has been tried (`TestTwoCopiesResumeInTimeAfterATakeoverWithMembers`, marked as expected to fail).
