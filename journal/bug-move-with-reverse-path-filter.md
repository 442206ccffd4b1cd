# A site move lost packets behind a strict reverse-path filter

- **Found by:** an independent model tester of the edge.
- **Symptom:** an edge with one interface, a hub and `rp_filter=1` lost about 150 ms of inbound packets in a move.
- **Cause:** former PoPs lost their exemption from the edge's rules at once, so the filter dropped their datagrams.
- **Fix:** they keep it until they are retired.
- **Cost:** none.
- **Test:** `TestFormerPoPsStayExemptFromTheEdgesRules`.
