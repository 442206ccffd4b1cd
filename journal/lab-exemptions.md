# What the checker may excuse

## Problem

In an 8-PoP run, one ingress PoP lost the controller and a prefix moved 3 s later. The backbone delivered 6,577 of 24,000
packets. The checker of 0.1.0 printed PASS and no lost packet. It had been taught the product's limit: "a flow has no
connectivity while one of its PoPs lacks a revision". That PoP exchanged probes with seven others that had the revision.

The mistake was to ask what this design can do. The checker now asks what any design could do with the emulated
network and the running processes. The same run fails with an outage of 34.7 s and 71% avoidable loss.

## Every tolerance, reviewed

| Tolerance in 0.1.0 | What it could hide | Now |
| --- | --- | --- |
| No connectivity while a PoP without a controller lacks a change | The blackhole above, for any length of time | Removed |
| A forbidden delivery is right if any PoP on the route may hold an old revision | A transit PoP, which cannot read the packet, excused both ends | Both the ingress and the egress must be without a route to the change |
| A PoP need hold a revision only after 5 s without any fault, anywhere | Under overlapping faults the 2 s deadline seldom applied | 2 s after a route exists; at once for a PoP that returns |
| A stale disk starts that wait again | Deliveries from the rolled-back state | A stale disk excuses loss only |
| Duplicates break no promise | Any fault in duplicate elimination | They break `no_misdelivery` |
| A flow that is disconnected at any time in an event's window is left out of it | The outage after the undo | Only the disconnected interval is left out |
| The lossiest phase of a gap explains the whole gap | 90% loss for 5 s, followed by a blackhole | The gap is split at that phase, and each side is judged again |
| Expected loss is one sum per class | A flow with 20% injected loss that lost nothing gave its credit to flows with lossless routes | Loss on a lossless route is always avoidable |
| Overload of the primary PoP is unavoidable | Default traffic that fits through the secondary | The secondary's spare capacity counts, except for voice and trading, which the stretch promise keeps at the primary |

Kept, because they excuse nothing: the 250 ms by which a stable window may start early (it adds judged windows), the first
packet's time in flight, and a provider change that a packet meets after the stable period has ended. An API event still
lasts until its acknowledgement, because it has not happened before.

A run of `cut-off-restrictions.yaml` on the old data plane shows that the new actions have an effect: 13,403 misdelivered packets.
Its outage of 36.9 s for sites with new keys was blamed on the product too, wrongly: the supervisor skipped a transaction that held only
new keys. A run that is expected to fail hides the lab's own faults. A chaos schedule without a partition showed it.

A second review, by a model that had not written the checker, narrowed three more:

| Tolerance | Now |
| --- | --- |
| A member with a lost disk was no part of the best path | It counts as down only for `recovery`, and as a primary PoP without routes |
| An overloaded primary excused calls even while it was drained or unreachable | The secondary's spare capacity then counts for them too |
| Any unbound PoP that both sites shared excused a forbidden delivery | Both sites must reach it |

It also removed a false alarm. A local first copy has no route header, so the stretch of the slower second copy was judged. A packet that arrives
before the propagation delay of every observed path now proves the local copy.

## Choices

**One history per flow.** Owners of both addresses, denials and revocations are folded into a list of "after this write, only this
site may receive". Separate tests for each kind would accept a packet that is allowed by an old owner and a new policy,
although no revision had both.

**A returning PoP gets no 2 s of its own for `recovery`.** It may drop packets for 2 s, which fits in the 3 s limit. Counting it as down
for those 2 s would make the limit 5 s.

**An election gets no time.** The checker does not know the leader, and a replica's claim is not evidence. A fixed allowance after
each controller fault would be a fifth exemption, so every replica that reaches a majority counts as a leader.

**When a loss happens.** Losses are dated by expected arrival, so that a crash is charged with the packets in flight. That was wrong
at the other end. After a site's only uplink returned, six flows showed 20 lost packets and outages of up to 122 ms, about the
flight time of the packets sent while it was down. Such a loss is now dated by its send time.

## Known limits

- Overload is bounded per uplink and per PoP, not by a multi-commodity flow, so the checker errs towards calling loss avoidable.
- A change binds a PoP as a whole. A member that reaches only its sites, while another member has the change, is judged as bound.
- A site with a new key needs one read from the controller before the lab can start its edge. If the controller fails between the write and that read,
  the wait counts as the product's outage.
