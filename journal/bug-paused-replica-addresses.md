# A paused replica cost a client 3 s per address

**Found by** an independent model tester of the operator's tools: with four providers, a command took 12.5 s.

**Cause.** The client skipped only the addresses that accept no connection, and the kernel of a paused process accepts on each.

**Fix.** After a timeout, it takes the next address that completes a TLS handshake within 1 s.

**Cost.** One handshake per address, and up to 1 s, after a timeout or the failure of a long stream.

**Test.** `TestAddressesOfAPausedReplicaCostOneTimeout`.

## A silent connection to the only endpoint

An independent model tester of the clients saw retries stay on one for 20 s, until its ping failed. A retry after a timeout now closes the idle connections first
(`TestRetryLeavesASilentConnectionOfTheOnlyEndpoint`). One that also carries a stream or another call still waits for its ping.
