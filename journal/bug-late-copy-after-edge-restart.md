# A restarted edge repeated packets whose second copy was 3 s late

- **Found by:** an independent model tester of the core.
- **Symptom:** the path of one copy gained 3 s of delay, and the destination's edge restarted. 10 to 24 trading packets arrived twice.
- **Cause:** the new process's quarantine ended after 2 s, and nothing enforces that bound on the lag between copies.
- **Fix:** the quarantine also covers every packet whose sequence number is at most one that arrived during it.
- **Cost:** a packet that is overtaken at the end of a quarantine needs both of its copies.
- **Open:** a copy that is over 2 s late is still repeated if no packet of its source arrived during the quarantine. The edge cannot tell it from a new packet whose first copy
  was lost: packets carry no time, and nodes share no clock. Only storing each tag before its delivery could, at a write per packet, and not for a takeover by another host.
- **Tests:** `TestRestartedEdgeRepeatsNoPacketWhoseCopyOutlastsTheQuarantine`. `TestLateCopyOfASilentSourceIsNotRepeatedAfterARestart` is expected to fail.
