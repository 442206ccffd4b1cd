# Spreading the configuration between PoPs

## Problem

A PoP learned revisions only from the controller. With its ingress cut off, a moved prefix received nothing for the whole partition:
6,577 of 24,000 packets arrived. Deny rules and deletions were ignored for as long. Two chaos seeds failed too. Each still failed when
cut down to three events:

| Seed | Result | Cause |
| --- | --- | --- |
| 88112 | 49 packets misdelivered, from 30 ms after a PoP resumed | It had received the deletion of some sites, and was paused when they were created again. It delivered their packets to the site with the covering prefix. |
| 88110 | Recreated sites had a 3.5 s outage after a partition of the controller | The write was acknowledged during the partition. Six PoPs reconnected about 1 s after its end, and four about 2.6 s after, in the longest gap of QUIC's handshake backoff. |

## What is signed

| Option | Result |
| --- | --- |
| Each update, with the hash of the previous one | The starting point; not built. The leader merges revisions for each PoP, so PoPs hold different chains. A snapshot needs a second kind of signature, made in advance, because no replica may be running when it is needed. |
| The digest of the whole configuration at each revision | Chosen. One check covers differences from any base and snapshots, and any holder can build both. An update is still bound to its base, as it gives the wrong digest on other content. |

The digest is a two-level hash tree with 256 buckets. With 9,000 sites, signing a change of one site takes 80 µs, verifying it 95 µs,
and verifying a snapshot 23 ms (`BenchmarkRevisionWith9000Sites`). The CA key signs, because every PoP already has its certificate.
`SignedConfig` has the field numbers of `ConfigUpdate`, so old logs are read as unsigned ones without a migration.

A difference is the objects with a later revision, plus tombstones. Nothing tracks whether the tombstones are complete: the digest shows it.
Edges' route deltas work the same way.

## Pulling

Virtual time, one run each, with one of 60 PoPs connected to the controller. Time until all have a revision:

| Change | 1 rule | 1,000 sites | 9,000 sites |
| --- | --- | --- | --- |
| The server's rate is shared by all pulls | 0.79 s | 3.2 s | over 10 s |
| At most three long pulls; the others get no answer and time out | 0.79 s | 2.85 s | over 10 s |
| Admission by backlog, and an explicit refusal | 0.79 s | 1.3 s | over 10 s |
| And no retry of a chunk while earlier ones are still arriving | 0.79 s | 1.3 s | 5.1 s |

The wrong guess was that admission alone would fix the largest case. Three overlapping pulls queued at the server for longer than the retry
interval, and their retries then took the whole rate. With 4 PoPs and 1% loss, 9,000 sites take 1.0 s from a restart of all PoPs.
A new prefix in a tenant of 9,000 sites reaches an edge in 0.4 s, down from 6.3 s.

## The gate

A flag that is set on noticing a pause comes too late, since another worker may forward first. The gate is a lease that a worker renews,
so it has expired when the process resumes.

It opens early only with the leader's confirmation and half of the peers. Peers alone are not enough: the returning PoP may be the only one
with a route to the leader. The leader alone is not either: it may have been paused on the same host, and deposed.

At first a catching-up egress only answered packets with notices. An existing test then lost one voice packet, because ingress PoPs returned
as soon as the paths did. Probes now carry the state.

An overdue download first closed the whole gate, so one tenant's import could have interrupted every call. The first chunk now
has a filter of the changed tenants. It is unsigned, which gives a peer no more power than withholding the data.

## The egress

The plan was to check again only when the egress has the newer revision, which needs the revision in every packet. Checking always
uses the ingress's decision cache in place of the owner cache, and the source site replaces the tenant in the header, so packets did not grow.
The cost is that a permission waits for both PoPs.

## Reconnecting

Spreading alone cut the outage of seed 88110 to 2.2 s, but only because some PoPs were early in their backoff. Longest delay of a revision
after partitions of 0.5 to 9 s, with a 200 ms round trip:

| Change | Partitions over 3 s | Shorter ones |
| --- | --- | --- |
| None (one run) | 2.1 s | 1.9 s |
| A dial without any answer ends after 1.35 s (one run) | 1.3 s | 2.4 s |
| And the leader sends a message when reports resume (60 runs) | under 1.7 s | 1.8 s |

Together these cut the outage of the shortened seed 88110 from 2.3 s to 1.4 s.

## A restart with only one-way paths

A PoP that restarted while none of its direct links worked in both directions got no session, because the last hop of a relayed response
needed one. It opened its gate after 1.75 s and ignored a deny rule indefinitely. The fix has three steps:

1. A retransmitted initiation shows that the response was lost. It is then also relayed through up to 8 PoPs, untested, and the last hop sends it without a session.
2. The first neighbor that answers must have been reached directly, so the restarted PoP relays through it until acknowledgements arrive.
3. It repeats its other initiations at once, instead of after their backoff.

Five topologies then had the revision after 0.77 to 1.71 s, too close to the timeout. A trace showed a wait for the scheduled probe that confirms
a relayed handshake. Sending that at once gave 0.62 to 1.41 s. A retransmission tried at most 32 PoPs, so if only one of 119 reached the
restarted PoP, success within the gate was a matter of luck. Each response is now relayed through every PoP once. With 120 PoPs, one receiver and one sender,
the revision arrived after 0.70 s instead of 1.30 s (one run each; it takes 3 minutes, so it is not a test).
