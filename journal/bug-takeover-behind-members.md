# A takeover between two edges was late behind members

The [mark for packets with three copies](bug-third-copy-at-two-edges.md) caused this.

- **Found by:** an independent model tester of clients.
- **Symptom:** with members and a backbone of 70 ms, two-copy classes resumed 660 to 980 ms after the active edge was killed. Version 0.2.0 took under 450 ms.
- **Cause:** both members of the source's PoP hedged their copy until a probe confirmed the site, so the new edge dropped the packets for another round trip.
- **Fix:** while a site with two edges is unresponsive, the member with copy 0 moves it to the hedge's route, and the other keeps its route. The packet has
  two copies, as it has behind a PoP without members.
- **Cost:** during that doubt, the failure of one of those members leaves the packet with one copy.
- **Test:** `TestTwoCopiesResumeInTimeAfterATakeoverWithMembers`.
