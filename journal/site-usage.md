# Usage per site

Billing needs the bytes of each site and class within 1%, and incidents need to know which PoPs a site talks to. The packet path
may pay one add to a worker-owned counter.

## The counter

Only the last option was built.

| Option | Why not, or why |
| --- | --- |
| Atomic counters in each attached site | Several workers deliver to one site, and would contend for the cache line. |
| A pointer in the flow entry | It takes the entry's last spare bytes, and needs a lookup on each miss and failover. |
| A direct-mapped table per worker, keyed by site, class, direction and remote PoP | One cache line and no atomic operation. The reader swaps two tables every 250 ms. |

`BenchmarkAddBytes` gives 2.0 ns with 64 keys, 3.2 ns with 1,024, and 13.6 ns with 16,384, where most keys collide and go to a Go map.
That map allocates only while it grows.

## Copies

Copies of a packet can enter and leave at different machines, so no machine sees all of them. Counting accepted copies would double the
trading class at a PoP with members. Copy 0 counts instead, and [a second copy](bug-usage-counts.md) if that is lost. In a lab with members,
Prometheus had exactly the 480,000 bytes of trading and 1,800,000 of bulk that the sites sent, in both directions.

A first test in virtual time was 4.3% off. It read the totals at the instant of the meter's tick, so the lag of its two readings differed. Between ticks, the error is 0.02%.

## Who exports

Totals at the leader would reset with each election, and stop while a PoP is headless, so PoPs export the bytes. Availability and quality
need the view of all PoPs, so the leader exports those. Both use `/metrics/sites`, which keeps `/metrics` independent of the number of sites.

End-to-end loss and delay per site would need a sequence number and a timestamp in each packet. They are composed from the measurements of each hop instead.
