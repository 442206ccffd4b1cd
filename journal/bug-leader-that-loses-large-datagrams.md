# A leader whose paths dropped large datagrams kept its role

This case remained after the fix for [a leader that delivers nothing](bug-leader-without-pops.md).

**Found by** an independent model tester of that fix. With an MTU of 500 bytes between the leader and the PoPs, no PoP got new routes, the leader stayed, and the status was `healthy`.

**Cause.** Acknowledgements and keepalives kept each blocked connection open, and open connections counted as contact. The health ignored the epoch and revision that a PoP reports.

**Fix.** Every datagram already names the count of large packets that its sender has sent. Either end closes a PoP's connection once three are missing and no byte has been readable for 3 s more.
A handshake needs large datagrams, so the replica stays without the PoP, and hands over. Separately, a PoP or member that lacks the routes or configuration of about 3 s ago is a `CONTROL` fault.

**Rejected.** Closing the connection of a PoP that reports an old epoch would restart every long transfer of a configuration.

**Cost.** A counter per received control packet. A PoP whose paths to every replica drop large datagrams stops reporting, and gets revisions only from other PoPs.

**Tests.** `TestLeaderWhosePathsDropLargeDatagramsLosesItsSessions`, `TestProgressReaderFailsOnlyWhileLargeDatagramsStayLost` and `TestPoPThatReportsOutdatedRoutesOrConfigurationIsAFault`.
