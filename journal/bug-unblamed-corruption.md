# A provider could destroy packets without its path being blamed

**Found by** a model review of the documented limits.

**Symptom.** A payload change that keeps the CRC-32 passed the next PoP. The egress discarded the packet, and no path showed loss, so nothing failed over.

**Cause.** Between PoPs, the tag covered only a checksum of the payloads.

**Fix.** The tag covers every byte. A handshake bit that 0.2.0 ignores announces this, so mixed versions keep the checksum.

**Cost.** About 0.3 µs per full datagram and pass, by [the earlier measurement](record-splitting.md#a-checksum-under-the-tag).

**Tests.** `TestChangeThatKeepsTheChecksumIsDetected`, `TestSessionWithTheSecondReleaseUsesItsTag`.
