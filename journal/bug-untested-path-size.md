# A restart lost large packets on a line with a small MTU

- **Found by:** an independent model tester that checked a record of packets.
- **Symptom:** a site with an MTU of 1,492 lost packets at a drain and at the return.
- **Cause:** a path counted as full-size until a test had failed, and a restart forgot the result.
- **Fix:** a path gets small datagrams until a full-size one has arrived.
- **Cost:** the first large packets on a path are split for up to a second.
- **Test:** `TestRollingRestartLosesNoPacketOnALineWithASmallMTU`.
