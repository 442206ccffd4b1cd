# One mechanism for all copies

## Problem

Four features copied packets, each with its own numbering and filter: the two copies of a class shared a payload counter, access
copies had a sequence number per peer, hedged packets had a tag, and a diverted flow sent a copy that its PoP discarded. Uplinks
and members would have added two more. None of the first two could merge copies that reach a site through different machines.

## Elimination

| Option | Verdict |
| --- | --- |
| A set of recent tags, as hedging had | Replaced. A paused PoP sends what it holds when it resumes, so the lag between copies has no bound, and a forgotten tag is a duplicate. |
| A sliding window per stream, as in IEEE 802.1CB | Not built. A stream is one worker's, so a window must span its rate times the difference in delay. The growing replay window would cost 512 KiB per stream that an edge invents. |
| Bitmaps of recent blocks of 64 numbers, and a floor per stream for evicted ones | Built. Memory is bounded, and a late copy is dropped rather than repeated. |

The tag grew from 8 to 12 bytes. With floors, two senders that draw the same stream would suppress each other for good, and 24
bits give 9,000 sites more than two collisions.

## A filter that has lost its state

Hedging dropped all tagged packets for 2 s after an edge's start or a WireGuard handshake. Once trading is always tagged, that would
stop it for 2 s at every rekey of a router. But most copies merge at the egress, whose state outlives the edge. So the tag says
whether its copies may diverge, and only those are dropped. A router simply never gets the second copy of a divergent packet. That
also closed a hole: while a router had tunnels to both PoPs, each delivered a copy of a hedged packet. The price is that calls *to* a
router no longer gain from a hedge through another PoP.

## Trading through the secondary PoPs

A second copy from secondary PoP to secondary PoP would survive the death of a home PoP. But the stretch promise judges the copy with
the shorter backbone delay, between its own PoPs, and forbids avoiding a healthy primary. Computed on the built-in world, with shortest
routes for all 14,280 pairs of 120 PoPs:

| Second copy | No disjoint route | It is the shorter copy | And its stretch is over 1.1 |
| --- | --- | --- | --- |
| Shares no PoP and no provider | 2,030 | 1,484 | 699 |
| Shares no PoP | 2,030 | 5,684 | 3 |

The first breaks the promise for 5 to 10% of the pairs. The second gives up losslessness in a provider outage, the commoner fault. A third
copy would cost half as much bandwidth again and has the same conflict. None was built: the copies are disjoint by member, and a
PoP that must not lose an order gets two members.
