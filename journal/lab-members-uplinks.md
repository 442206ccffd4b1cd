# Members and uplinks in the lab

## Problem

The emulator knew one process per PoP and one socket per site. Members must share their PoP's ports and paths, or
the 85% limit is not tested for the PoP as a whole. An uplink's capacity must be shared by all its links, to every PoP on
every provider. Options without a number were rejected on paper.

## Addresses

A loopback address had 4 bits of kind, 3 of provider and 17 of index. Sites need all 17 bits and PoPs only 9. So a
member takes 4 upper index bits, and an uplink is added to the kind. A port number per uplink was the alternative, but ports
already distinguish labs and NAT rebinds. The in-memory sites of one process still share one socket, and a frame names its
uplink in a spare byte, so a second uplink costs no socket and no goroutine.

## Shared queues

| Queue | Shared by | Owner |
| --- | --- | --- |
| Port, outbound | Members and destinations | A mutex, as before |
| Port, inbound, and path | Members at both ends | The destination's shard: the steering program masks the member bits |
| Uplink, outbound | PoPs and providers | A mutex, taken only while it has a capacity |
| Uplink, inbound | PoPs and providers | The site's shard |

The first version left the path's queue inside the link between two endpoints. Four members at each end would have had
16 times the capacity.

Spreading a PoP's members over shards would need a mutex on each inbound queue. The shard of a busy PoP carries what it did with
one member, so they stay together.

A datagram to an unlimited uplink skips the timing wheel that models arrival at a port. When a limit ends, new datagrams would overtake
those still in that wheel, so a link uses it until it has none left there.

## The LAN

Members talk to each other on their provider addresses, so the LAN needs no addresses of its own: it is any datagram between
two members of one PoP. It crosses the emulator so that `set_member` can cut it, and so that the observer sees it.

A return to a member of another PoP is already a return to that PoP. So only LAN hops need new state, and only for 0.1 ms:
a table of 65,536 words, each with a hash and the set of members left. A member set in the main table would have grown each of
its 524,288 entries from 32 to 40 bytes, and would not cover hops before the first PoP-to-PoP hop.

## The checker

Routes stay per PoP. A path is as good as its best pair of running members, and an access link as its best uplink and member. Members
are enumerated only at a PoP with a `set_member` fault. The full-scale check, with one member and one uplink, takes 5.7 s on a busy machine
(5.2 s before, on an idle one).

## Cost of a second uplink

One run each, with 12 PoPs and 200 voice flows on 4 cores:

| Sites | Uplinks | Cores: edges, emulator, PoPs | Convergence |
| --- | --- | --- | --- |
| 2,250 | 1 | 0.96, 0.71, 0.84 | 5.9 s |
| 2,250 | 2 | 1.07, 0.71, 0.93 | 9.0 s |
| 9,000 | 1 | 1.71, 0.75, 1.16 | Yes, but the emulator was too late for a valid run |
| 9,000 | 2 | | None in 3 minutes: at any time, 3,000 to 7,000 edges had no PoP |
