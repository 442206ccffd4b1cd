# A replica behind a NAT could not use one port on two providers

**Found by** an independent model tester of the operator's tools.

**Symptom.** `controller init` with two public addresses that the host lacks failed with "0.0.0.0:7400 is used by another port".

**Cause.** The command cannot know which local address each NAT maps to, so both ports get the wildcard. A host can bind it only once.

**Fix.** A replica's ports with the same wildcard address share a socket. That was first rejected because the socket would not choose the provider that a datagram leaves by. Two wildcard
sockets with different UDP ports do not either: the host's routes choose. The control transport names each path in its header, so it needs no socket per provider.

**Limit.** A PoP still needs a UDP port per provider, or its private addresses as `listen`, because the socket tells it the provider of a datagram. The error says so.

**Cost.** Version 0.2.0 refuses such a file.

**Tests.** `TestReplicaBehindNATUsesAnyUDPPorts` and `TestProvidersShareAWildcardSocket`.
