# An edge could make another site discard packets

- **Found by:** the model that built packet replication, by reading it.
- **Symptom:** an edge that got two-copy traffic from site A sent packets with A's next tags to site B. B then discarded A's packets as copies.
- **Cause:** the egress and the edge kept one set of tags for all senders to a site, and edges choose their own tags.
- **Fix:** both hash the packet's source address into the stream, with a secret seed. The ingress and the egress check that address against
  the sender's prefixes. Nothing changes on the wire, so nodes of 0.2.0 still eliminate the same copies.
- **Rejected:** the source site in the tag, because an old and a new egress would give two copies different tags. State per pair of sites,
  because its memory has no bound.
- **Cost:** one more header parse and hash per tagged packet. A copy is repeated if tagged packets of over 65,536 other addresses or streams
  reach the site between it and the first. A backup site shares the tags of the addresses that it may send from.
- **Test:** `TestReusedTagsSuppressNoPacketOfAnotherSite`.
