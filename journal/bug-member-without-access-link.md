# A member without a link to a site kept getting its packets

- **Found by:** an independent model tester that checked a record of packets.
- **Symptom:** a site with one PoP received nothing, although its edge had moved to the other member.
- **Cause:** the egress member is a hash of the site, and its notice marked the whole PoP.
- **Fix:** that member asks its siblings, and passes the packets over the LAN to one whose link the edge has just acknowledged.
- **Rejected:** letting the ingress try other members, which would not help two sites of one PoP.
- **Cost:** such packets cross two members. A site that is down and in demand costs each sibling a few queries a second.
- **Test:** `TestMemberWithoutALinkToASiteDeliversThroughItsSibling`.
