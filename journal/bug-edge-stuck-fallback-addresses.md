# An edge kept a PoP's old addresses for good

- **Found by:** an independent model tester of the edge. The fix for [wrong addresses](bug-edge-wrong-pop-addresses.md) had caused it.
- **Symptom:** one port of a stopped PoP got a new address. If the PoP started while the edge tried the previous set, the edge never used the new port,
  and ignored port drains. Unplugging a "safe" port lost 25 trading packets.
- **Cause:** a working link counted as evidence for the previous set, but it works through any unchanged port. That set also had its own drain flags.
- **Fix:** if the sets share an address, each trial of the previous one ends after 8 s. Drain flags always come from the current assignment.
- **Cost:** if the new addresses are wrong and the shared ones are down, the link works only every other 8 s.
- **Test:** `TestEdgeAdoptsTheNewAddressOfOnePort`.
