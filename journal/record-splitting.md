# Split records per hop, not packets end to end

## Problem

Customer packets have up to 1,500 bytes and the underlay's MTU is 1,500, so something must fragment.
Separately, the kernel's cost per datagram limits forwarding, and UDP segmentation offload removes
most of it only when all datagrams of a call have the same size. Mixed packet sizes do not.

## Options

1. **Fragment at the ingress, reassemble at the egress, clamp TCP's MSS.** The first plan. It needs a
   second mechanism on the access links, because the ingress must see a whole packet to classify it.
   It needs a fragment number in the nonce, and code that rewrites customers' SYN packets. It does
   nothing for equal sizes.
2. **Pad datagrams to equal size.** Simple, but a stream of 800-byte packets would waste about 40% of
   each datagram, and padding counts against the 85% limit.
3. **Treat a lane as a byte stream and cut it into datagrams.** A record that does not fit ends one
   datagram as a head and starts the next as a tail. One mechanism serves the MTU, the access links
   and the offload.

Options 1 and 2 were rejected on paper and not built.

## Decision

Option 3. Within a received train the two parts are 34 bytes apart, so joining them is one move
inside the receive buffer, with no lock. Only parts that arrive separately use a 32-slot table.

Two things came free. There is no MSS clamp, because a full-size packet in a batch costs no extra
datagram. And a path that drops large datagrams is still usable as a last resort: the sender cuts at
1,232 bytes. A test runs 1,500-byte packets without loss over an underlay whose MTU is 1,280 everywhere.

## Costs

- A lost datagram destroys the records at both its ends, so packet loss under load is up to twice
  the datagram loss for large packets.
- A lone 1,500-byte packet takes two datagrams: 64 more bytes, about 4%.
- A capture shows a tail without its route header. The head always holds the whole header, so an
  observer still sees every packet once.

## The hop tag covers the payload

The first plan authenticated only the headers at each hop, to keep per-byte cost out of transit. Then
a path that corrupts bytes would look perfect to the PoPs at both its ends, while the egress, several
hops later, discarded the packets and could not say which path was at fault. The tag now covers the
whole datagram (GMAC, no encryption), so corruption is loss on the path where it happens. In the
virtual-time test, voice leaves a path with 4% corruption within 3 s.

## A checksum under the tag

That tag cost 500 ns per full datagram, twice at every transit PoP. Corruption needs no cipher, so the tag now
covers the headers and control records, and a CRC-32 of everything.

| On 1,456 bytes, one run | ns |
| --- | --- |
| GMAC | 498 |
| CRC-32 (IEEE), CRC-32C, xxHash | 67, 106, 121 |
| GMAC on a summary of 213 bytes, and padded to 256 | 185, 115 |

That saves about 0.3 µs per pass, which should be 8 to 13% of transit. **The chain benchmark could not show it:** at
500,000 packets a second, transit gave 1,302,000 (1,262,000–1,395,000) per CPU-second with the checksum and 1,260,000
(1,117,000–1,430,000) without, and TCP's ranges overlapped too. The cost is that someone on the path can change a payload so that
its checksum stays. The egress still discards the packet, but no path is blamed. For that reason the full tag [returned](bug-unblamed-corruption.md).
