# Two hosts with one identity

## Problem

A new boot ID ends a peer's other sessions, because that is how a restart looks. Two hosts with one key therefore displaced each other for ever, each took a share of
the packets, and nobody was told. A copied PoP also displaced the original's control connections, and reported that it had no paths.

## Options

| Option | Verdict |
| --- | --- |
| Probe the old run before accepting a new one | Every restart would wait 750 ms for a host that is gone. |
| Compare addresses | A NAT changes an edge's address, and a clone may sit behind the same NAT. |
| A displaced boot ID that completes a new handshake | Built. A dead process cannot do that, and a replayed initiation confirms no session. The price is one short outage. |

Every peer must keep the same host, or a site would send through one and receive through the other.

| Winner | Verdict |
| --- | --- |
| The first that this peer heard | A PoP that restarts may hear the other first. |
| The lower boot ID | Consistent, but the copy wins half of the time. |
| The longer uptime | Two peers can round it differently. |
| The earlier start time, sent in the handshake | Built for edges. It is constant, so all peers agree, and a wrong clock changes only the winner. |
| The one with a working link | Built for PoPs. Peers send only to the declared addresses, so an older copy elsewhere would win and never work. |

Replicas cannot tell which PoP is the real one. The copy can: its peers refuse it, and none of its links works. It then stops dialing them. The refusal is not authenticated,
so the second condition keeps a forged one from cutting a working PoP off.

## A copied replica

A replica's directories were copied to a second host with other listen addresses. The original kept working, because replicas send only to declared addresses,
but nothing told the operator. Peers now report frames that alternate between two boot IDs over 5 s after the last restart. They still accept the
copy's frames: a connection has no authenticated source address, so refusing one process could refuse the original.

## Results

With real nodes in namespaces, in 7 runs, starting a copied edge cost a stream 40 to 150 ms and a copied PoP 30 to 150 ms. Nothing was lost afterwards, and `status` warned
within about 3 s. The copied PoP reports to the controller for about a second, in which the planner takes the PoP for unreachable and then holds its paths down. In virtual time, a
PoP that restarts and hears the copy first returns to the original, and the copy takes over 1 s after the original dies.

Two cases were [fixed later](bug-copied-edge.md).
