# A WireGuard site never got the second copy of a packet

- **Found by:** an independent model tester of edges.
- **Symptom:** with members at either PoP, a two-copy class lost 24 to 60 packets when a provider failed. A call had a gap of 730 ms
  when the sender's PoP died, against 120 ms towards an edge.
- **Cause:** a router eliminates nothing, so its PoP dropped copy 1 of every divergent packet. Siblings handed packets over without their tags.
- **Fix:** siblings hand over site packets, which keep the tag, and the member with the tunnel eliminates. A router has one tunnel at a time,
  so that member sees every copy that can reach it. It still drops copy 1 for 2 s after the tunnel connects, because a previous tunnel
  may have delivered copy 0, and while a sibling runs 0.2.0.
- **Cost:** a router that runs tunnels to two PoPs at once, or changes tunnel between the arrivals of copy 1 and a later copy 0, can get a packet twice.
- **Result:** no loss, and a gap of 111 ms.
- **Test:** `TestWireGuardSiteGetsEachPacketOfTwoCopiesOnce`.
