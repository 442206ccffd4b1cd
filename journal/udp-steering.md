# Steering datagrams to workers

## Problem

`SO_REUSEPORT` hashes addresses and ports, so all traffic of one path reaches one socket. A busy path
must spread over cores, each lane must stay on one worker, and bulk must not overflow the buffer that
holds probes and voice.

## Decision

Each address has two sockets per worker. A classic BPF program on the group selects worker
`(first byte of the session index + sender's worker) mod workers`, and the expedited socket by the lane's low bit. It
needs no privilege. [Several source ports](#several-source-ports) would also spread a NIC's receive
queues, which BPF steering does not.

The first version used the whole index. A rekey then moved a peer to other workers every one or two minutes,
where its packets could overtake those in the old queue. The first byte is now fixed for each peer, and
assigned in rotation, so every worker also gets the same number of peers.

The first socket of a group gets `SO_REUSEPORT` only after its bind, so a second PoP on the same
address fails with `EADDRINUSE` instead of joining the group.

## GRO merges lanes

GRO runs before the steering, and the kernel steers a train by its first datagram. Loopback does not
show this, because it passes GSO trains on unchanged. A trial sent 20 datagrams over a veth pair with
GRO on:

| TTLs | Trains received |
| --- | --- |
| All equal | one of 20 |
| Another TTL every 5 datagrams | four of 5 |

So each lane sends with its own TTL, 64 to 95. A middlebox may rewrite TTLs, so a worker also checks
each datagram of a train and copies foreign ones to their worker's bounded mailbox. That alone would
be correct, but it costs a copy and can reorder a lane.

## What offload gains

`BenchmarkLoopback` sends and receives 1,472-byte datagrams in trains of 44 on one core. One run on a
busy 32-core AMD EPYC virtual machine: 6,770 ns per datagram with `sendmmsg` and `recvmmsg` alone,
269 ns with GSO and GRO.

## Several source ports

Commit 3f91353 has the experiment, and the next commit removes it. Eight cores saturate one path over a veth pair, with one
lane each, and eight workers make a cipher pass over what arrives. RPS hashes the ports over eight more cores, as a NIC's
receive queues would. Thousand 1,400-byte datagrams a second, as the median and range of three alternating 2 s runs:

| Source ports | Single datagrams | Trains of 32 |
| --- | --- | --- |
| **1** | 376 (355–473) | 8,326 (8,117–8,878) |
| 8 | 1,372 (1,120–1,465) | 9,177 (8,873–9,684) |

With one port, the kernel's receive work fills one core in both columns. That limits a path of single datagrams to 4 Gbit/s,
and more ports lift it 3.6 times. But a path that is so busy sends trains, and then they gain a tenth. In an earlier series on
three cores, lanes alone raised trains from 1,464 (1,348–1,589) to 2,838 (2,723–3,658). Three ports gave 2,072 (946–3,494)
there, probably because RPS shared the workers' cores.

So a path keeps one port. A provider's ECMP may give each port another route, whose delay and loss the path's probes would not
measure, and each would need its own NAT mapping. The test has a limit: veth passes a train whole, and a real NIC's driver
and GRO work on each datagram, on one core per path. That cost was not measured.
