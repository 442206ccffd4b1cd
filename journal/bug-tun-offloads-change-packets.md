# TUN offloads changed or lost packets

- **Found by:** independent model testers of edges and of field conditions.
- **Symptom:** TCP segments behind an IPv6 routing header had wrong checksums, about 890 of 1,000 UDP packets got another IPv4 ID, and TCP
  stopped on a kernel that rejects merged writes.
- **Cause:** segmentation took the pseudo-header from the IP header, merging ignored the IDs of packets with DF, and a failed write was
  final.
- **Fix:** behind options or extension headers, segmentation adjusts the sender's own pseudo-header sum. Only consecutive IDs merge. A
  rejected frame is written again as its packets.
- **Cost:** UDP from unconnected sockets seldom merges. `tun-offloads.md` measured that at 4.4 µs per packet instead of 0.8 in the receiving
  edge; it was not measured again.
- **Tests:** `TestSegmentsBehindRoutingHeaderHaveChecksumOfFinalDestination`, `TestMergingKeepsIPv4IDs`,
  `TestRejectedFrameIsWrittenAsPackets`.
