# One provider could stall control connections

**Found by** a model review of the documented limits, and reproduced in package tests.

**Symptom.** With three working providers, the fourth could delay or end Raft and PoP connections, and prevent new ones.

**Cause.** The header under QUIC had only a checksum. A provider could forge acknowledgements, damage packets and repair the checksum,
redirect the other paths to itself, or relay packets under another association ID, to which QUIC then bound or migrated the connection.

**Fix.** After the handshake, datagrams have a counter and a MAC under keys exported from TLS. The association ID is part of the ClientHello, and QUIC
sees one address for all associations. A failed or late handshake gets a second attempt on one random path.

**Rejected.** A MAC during the handshake needs a secret that both ends already share, and PoPs have none. A second attempt on every path would
multiply the handshakes of an overloaded replica by five.

**Cost.** 10 bytes and one HMAC per datagram. A dial to a dead replica sends a second attempt on one path. While one of four providers disrupts handshakes,
a quarter of the dials must be repeated. Connections to 0.2.0 stay unprotected until it is upgraded.

**Tests.** `TestOneProviderCannotStallAConnection`, `TestOneProviderCannotPreventConnections`, `TestReplayedHeaderIsIgnored`.
