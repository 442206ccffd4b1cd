# Judging a lab run

## Problem

The lab must judge every packet of a run with 100,000 packets and about 700,000 datagrams a second, without
trusting any node. A lenient checker is worse than none, and one that fails a correct system gets ignored.
Options that have no number below were rejected on paper, not built.

## Following a packet across hops

| Option | Finding |
| --- | --- |
| Check each hop against its own route header | Needs no state, but passes a transit PoP that swaps in another valid list. |
| Log every hop and join the logs afterwards | Exact, but unbounded in `lab up`. |
| One observer per emulator shard | The emulator's first plan. Consecutive hops of a packet belong to different shards. |
| One shared table of fixed size (chosen) | 25 MB, a lock per 8-way bucket. 238 ns per two-hop packet on 4 goroutines, no allocation. |

The key is the flow label, payload ID and copy number. It leaves out the list and the epoch on purpose, because
they are what a faulty PoP would change. A PoP that seals a packet again gets a new key, so the checker also requires each list to start at a
PoP of the flow's source site.

Evicting the oldest packet is wrong: a paused PoP forwards its socket buffer seconds later. Finished packets are
evicted first. A packet in transit that is missing from the table is a violation, unless its bucket has ever evicted an
unfinished packet. Then it is counted in `lab.untracked_hops`, so the report says when it was not exact.

A flow's path is known only at its last hop. Recorded in that order, one move to a shorter path looks like
many changes, because packets of the two paths alternate. Paths are therefore sorted by ingress time.

## The best path

The reference for stretch has a hop limit, an end-to-end loss limit and a capacity limit. Dijkstra over links
that each lose under 1% accepts two hops of 0.6%, and so would fail a correct solver. The checker runs Bellman-Ford with one
round per hop and a Pareto set of (delay, loss) per PoP, tested against enumeration. A search per flow and second
would be about 70,000 searches at full scale. It searches once per source and network state without capacity, and again only for a flow that
does not fit on that result. The full-scale benchmark takes 5.2 s for all checks.

## Where a literal reading is lenient

- An outage is reported per event window, so a second event 2 s into a 4 s outage would hide part of it, and a paused PoP
  that delivers everything late has no "flow that lost a packet". The verdict uses every gap of the run instead.
- With `for: 6s` there is exactly one stable second during the fault. The supervisor applies the event a few
  milliseconds late, which would leave no whole stable window, and stretch and utilization would go unjudged during the fault.
  A window may start up to 250 ms early.
- Attributing a loss by send time charges the packets in flight at a crash to the stable period before it. They are
  attributed by expected arrival.
- A controller that refuses every write loses none. A stable period with a majority must acknowledge one.
- A flat 5 s for a PoP to install a revision would not test a `delete_sites` that lasts 5 s. It was 2 s unless a fault was recent,
  until [lab-exemptions.md](lab-exemptions.md) replaced that rule.

## Config history

A write with an unknown outcome is concurrent with everything after it, and each one can double Porcupine's
search. A register also hides a lost write as soon as it is overwritten, so a final read alone checks one write per register.

Both are solved by a marker site that each write sets in the same batch, and that is reused only after an
audit has read it. The audits say exactly which writes were applied, so Porcupine sees no unknown outcome. One marker per write for
ever would be 72,000 sites an hour at 20 writes a second; reuse keeps about 300.

Porcupine copies a bit set of the whole history at each step, so histories are cut at reads that overlap nothing.
An hour at 100 operations a second, with 4% of writes unknown, takes 1.6 s.

A paused replica can apply many timed-out writes at once, so the model also requires writes to take effect in the
order of their revisions. That can only reject more histories, and a test with 60 concurrent writes passes at once.

## What real runs showed

Four 12-PoP scenarios that together use every action gave no false violation. They showed two mistakes of ours:

- The load allowed one request per client and replica. With writes of 420 ms between continents it sent 540 of 720
  writes. Behind a paused leader the requests all waited for their timeouts, and the report said that writes were
  unavailable for 9.3 s. With 16 requests per client and replica, the same scenario gave 1.8 s.
- Pausing a PoP for 7 s showed no affected flow: it delivered its whole socket buffer when it resumed, so nothing was lost,
  although calls had gaps of up to 323 ms. Events now also report `stalled_flows`.

A checker that passes proves little, so an 8-PoP lab ran a build with four deliberate bugs. The unmodified build passed the same scenario.

| Bug | Report |
| --- | --- |
| Transit sends 1 packet in 1,000 back | 64 looped |
| Transit changes the epoch of 1 packet in 1,000 | 117 mixed, the 64 included |
| PoPs ignore configuration updates, and a prefix moves | 9,156 misdelivered, and an outage of 9.9 s |
| Replicas answer reads from their local state | 9 of 16 registers not linearizable |

That run also reported a stretch of 199,130, from a looped packet whose path ended at its ingress. A packet with an anomaly no longer counts as a flow's path.

## Known limits

- Unavoidable loss from overload is bounded per PoP, not by a multi-commodity flow. If voice alone overfills a cut between two groups of
  PoPs, the checker calls the loss avoidable.
- A packet between two sites of one PoP has no route header, so that PoP is inferred, and a move to or from local delivery is not counted as a path change.
