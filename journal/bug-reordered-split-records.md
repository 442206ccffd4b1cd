# Reordering dropped most split packets

- **Found by:** an independent model tester that checked a record of packets.
- **Symptom:** 40 ms of jitter lost two thirds of a flow of 36 Mbit/s, and no counter showed it.
- **Cause:** a session kept 32 parts, and silently evicted live ones.
- **Fix:** it keeps 8,192 between PoPs and 1,024 on an access link, evicts the oldest, and counts that as `incomplete`.
- **Cost:** up to 13 MiB or 1.6 MiB per session, only under that much reordering or loss.
- **Test:** `TestReorderingLosesNoSplitPacket`, `TestReassemblerEvictsTheOldestPartAndReportsIt`.
