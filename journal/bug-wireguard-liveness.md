# WireGuard tunnels stayed on failed ports, and were down only after 39 s

- **Found by:** independent model testers of edges and of field conditions.
- **Symptoms:** a tunnel did not leave a port that had failed only inbound, in a backbone of two PoPs, or if the next port had another
  IP version. A backup site took over after 39 s. With members, so did the secondary PoP.
- **Cause:** the PoP never tested a tunnel. It relied on the port's state, which needs two overdue peers and sees only the outbound direction, and
  on keepalives, which may be 10 s apart. It sent from the failed port first, so the router dropped the other datagram as a replay.
  Siblings graded a tunnel by the LAN link.
- **Fix:** the PoP probes with handshake initiations, which every router answers at once. Unanswered probes continue from the other ports,
  and the first answer moves both ends. The tunnel is down after 0.8 s without an answer, and its member withdraws it from the siblings.
  The probes bypass wireguard-go's limit of one initiation in 5 s, so session indexes now expire by age, not by count.
  A drain still waits 39 s for such a router, or a short outage of its line would make the PoP "safe to stop".
- **Rejected:** an ICMP echo needs an address of the router and its firewall's consent. Sending only from the other port while one is down
  covers neither two PoPs nor a failure that only the router sees.
- **Cost:** a router that only receives rekeys every 2.3 s, and a silent one with a backup site every 0.4 s: three datagrams of 272 bytes in all.
  A port's failure takes 0.24 to 0.31 s instead of 0.19 s. After an outage of its line, a router may be on another port.
- **Result:** in the testers' scripts, 0.24 to 2.5 s for the ports and 1.2 s for the backup site. Kernel WireGuard is untested.
- **Tests:** `TestWireGuardLeavesAPortThatOnlySends`, `TestWireGuardLeavesAPortThatOnlyReceivesWithTwoPoPs`, `TestBackupPortHasTheSameIPVersion`,
  `TestBackupSiteTakesOverFromWireGuardSite`, `TestWireGuardSiteBehindAnotherMember`, `TestDrainNamesWireGuardSiteDuringAShortOutage`, and those of `liveness_test.go`.

## Stalls of the router

An independent model tester paused a router for 280 to 500 ms, and found two regressions of the probes.

- Behind a NAT, up to 600 ms of packets were lost, because data followed the third probe to another port. It now follows only if the port is suspect or the tunnel is down.
- The backup site got the traffic. The router answers its oldest queued probe, which later ones have invalidated, and the next probe came too late. Any response now restarts the round.

The tests are `TestDataFollowsAProbeOnlyAfterAFailure` and `TestLateResponseOfAStalledRouterRestartsTheRound`.
