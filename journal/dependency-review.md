# The code against its dependencies

## Problem

Tests exercise a library only in the ways that their author expected. So each assumption was compared with the source or
documentation that it depends on: `go.etcd.io/raft` 3.7.0, renameio 2.0.2, quic-go 0.67.0, Go 1.26's `crypto/tls` and
`crypto/cipher`, flynn/noise 1.1.0, revision 34 of the Noise specification, Linux 6.12 and its manual pages. Other kernel
versions were not read. The UDP, TUN and session code was read as of `c554e0b`. A second pass, as of `5b82d09`,
covered the new uses of vishvananda/netlink 1.3.1 and of wireguard-go's cookies and rate limiter.

## Mismatches

| Assumption | What the source says | Effect | Result |
| --- | --- | --- | --- |
| QUIC limits what an unvalidated address is sent | `isAmplificationLimited` counts per connection, and our layer copies each packet to up to 16 addresses that any datagram can name | An address that sent 160 bytes got 11,660 | Fixed: each path gets at most three times its own bytes until the handshake ends. `TestUnvalidatedAddressGetsAtMostThreeTimesItsBytes` |
| A static key may serve our sessions and WireGuard | Noise, section 14: one hash function per static key. They use SHA-256 and BLAKE2s. | No attack is known to us | Fixed for PoPs that join from now on ([wireguard-sites](wireguard-sites.md)) |
| `Accept` fails only at shutdown | `Transport.listen` closes for good on any read error that is not temporary | A replica would run on without control connections | Fixed: the listeners fail and the process exits. `TestSocketFailureEndsTheListeners` |
| Each `MsgStorageAppend` has something to store | `needStorageAppendMsg` also emits one just to order responses | A follower cut off from the leader grew its log by 900 bytes a minute, which triggered no compaction | Fixed. `TestUnansweredPreVotesDoNotGrowTheLog` |
| A heartbeat is a small QUIC packet | It could be written together with the periodic frame: 178 bytes before QUIC's headers | It could travel on one provider only | Fixed ([raft-elections](raft-elections.md)) |
| A canceled membership change needs no `ApplyConfChange` | `doc.go` requires the call, with node ID 0 | None in this version, where that call changes nothing | The call is made |
| `EIO` from a GSO send means that the device lacks checksum offload | `udp_send_skb` returns it for an IPsec route | One such peer turns GSO off for the socket. No packet is lost. | Fixed: only that train falls back |
| `ipi_addr` is the local address | ip(7): it is the header's destination, and `ipi_spec_dst` is local | After a broadcast datagram, replies to its sender fail until its next unicast one | Fixed |
| The kernel keeps a flow on one TUN queue | `tun_flow_update` moves it to the queue where its reverse direction was last written, without draining the old one | With `tun.queues` above 1, a flow can be reordered at such a move, and every two-way flow ends up on the first queue. The default is 1. | Reproduced and fixed ([tun-offloads.md](tun-offloads.md#a-reply-moved-its-flow-to-another-queue)) |
| A closed `ratelimiter.Ratelimiter` still answers | `Allow` sends on the channel that `Close` closes, whenever its table gains a first entry | An initiation with a cookie could crash a stopping PoP before it had stored its state | Reproduced and fixed: the limiter is closed after the workers have ended |

## Confirmed

| Part | Assumption | Where |
| --- | --- | --- |
| Raft | Local storage messages run in order, and their responses follow the write. `Advance` is not called. | `doc.go`, `RawNode.Advance` |
| | Entries, a term and a vote need a sync; a commit index does not | `MustSync` |
| | Only durable entries are applied, and none while a snapshot is pending | `applyUnstableEntries`, `nextCommittedEnts` |
| | An apply response that follows a newer snapshot is harmless | `raft.appliedTo` |
| | Entries may be encoded outside the event loop, despite the note in `doc.go` | `MemoryStorage.Append` and `Compact` overwrite no element |
| | A queued snapshot may be reported as finished: the leader then only probes | `stepLeader`, `MsgSnapStatus` |
| | A member ignores a snapshot that does not list it | `raft.restore` |
| | A second pending membership change is dropped silently | `stepLeader`, `MsgProp` |
| | ReadIndex needs a majority of voters, waits for the term's first commit except on a sole voter, and is dropped without a leader | `stepLeader`, `readOnly.maybeAdvance`, `stepFollower` |
| | Raft votes whatever its disk has lost, and trusts a heartbeat's commit index, so `admitMessage` must filter both | `Step`, `handleHeartbeat` |
| | A follower that is never ticked ignores pre-votes until `MsgForgetLeader` | `Step`, `inLease` |
| Log file | `fdatasync` covers a new size, a new name needs a directory sync, and renameio syncs only the file | fsync(2), `CloseAtomicallyReplace` |
| QUIC | A write error closes the connection | `sendQueue.Run` |
| | Our idle timeout of 3 s applies, unless three probe timeouts are longer. The minimum of 5 s is for the peer's value. | `applyTransportParameters`, `nextIdleTimeoutTime` |
| | Packets of up to 42 bytes get no stateless reset; acknowledgements wait at most 25 ms | `maybeSendStatelessReset`, `MaxAckDelay` |
| | Closing the sockets first ends the read loop without a deadline | `Transport.Close` |
| TLS | Both ends have a peer certificate; `VerifyConnection` runs despite `InsecureSkipVerify` | `ConnectionState`, `Config` |
| Noise | A failed tag rolls a handshake back, and a failed DH does not | `ReadMessage` |
| | IK's first message can be replayed, and the caller must authorize the static key | Its payload properties, and section 14 |
| | Rekeying within 140 s stays far below 2^56 bytes per AES-GCM key | Section 14 |
| | A failed `Open` may overwrite its output, so a datagram is tried with one key only | `cipher.AEAD` |
| UDP | `sendmmsg` reports an error only for its first message | `__sys_sendmmsg` |
| | A train fails with `EMSGSIZE` over the path MTU and `EINVAL` over 128 segments; both fall back to single sends | `udp_send_skb` |
| | A single datagram over the path MTU is fragmented, although udp(7) says that it fails | `IP_PMTUDISC_WANT` in `af_inet.c`, ip(7) |
| | GRO does not merge datagrams with different TTLs | `inet_gro_flush`, `ipv6_gro_flush` |
| | Control messages are truncated silently when they do not fit. Ours take at most 120 of 128 bytes. | `put_cmsg` |
| | Receive timestamps are wall-clock time | `net/core/dev.c` |
| | An ICMP error does not fail a read on an unconnected socket | `net/ipv4/udp.c`, `RECVERR` |
| | A socket may get `SO_REUSEPORT` after its bind, and the steering program sees the UDP payload | `reuseport_add_sock`, `run_bpf_filter` |
| | IPv4 control messages work on an IPv6 socket with a mapped destination | `udpv6_sendmsg` |
| netlink | Filtering by table 0 lists every table, and omits cloned routes | `RouteListFilteredIter` |
| | A default route has a destination, whose IPv4 address has 16 bytes | `deserializeRoute` |
| | An interrupted dump returns its partial result with `ErrDumpInterrupted` | `AddrList`, `RuleListFiltered` |
| | A point-to-point address, as of PPPoE, is listed as the local one | `parseAddr` |
| | `Close` ends a `Receive`, and an overflow is a plain `ENOBUFS` | `nl.Subscribe`, `NetlinkSocket.Receive` |
| WireGuard | Workers may share a `CookieChecker`, and any encoding of the source address serves | `CheckMAC2`, `CreateReply` |
| TUN | A merged UDP frame needs `NEEDS_CSUM` and at most 128 segments | `virtio_net_hdr_to_skb` |
| | An unknown offload fails the whole call and keeps the previous set; USO needs both IP versions | `set_offload` |
| | `IFF_TUN_EXCL` refuses an existing name | `drivers/net/tun.c` |
