# A standby edge without a working LAN took the site's traffic (partly open)

- **Found by:** an independent model tester of edges.
- **Symptom:** replugging the standby on a spanning-tree switch stopped inbound traffic for 6.1 s.
- **Cause:** the port had its carrier but forwarded nothing, so keepalived took the address, and a newly elected edge always won.
- **Fix:** an election within 5 s of a new carrier, or at the edge's start, is tentative. It wins only once the other edge is unelected or
  unreachable.
- **Cost:** if the active edge loses power just then, the takeover waits for the PoPs to notice, as without an election.
- **Tests:** `TestTentativelyElectedEdgeReplacesOnlyAFailedOne`, `TestAddressAfterNewCarrierIsTentative`.

## A LAN that fails without a loss of carrier

Both hosts see the same whichever is cut off, so preferring the incumbent only moves the outage. The LAN's own packets are the witness: while both
edges hold the address, one that has forwarded nothing from another host for 2 s, and was elected longer ago than that, reports a weaker role.
The other then claims the site back. Inbound traffic is lost for those 2 s. If VRRP is blocked and LAN hosts use both edges sparsely, the active
edge can change about once a second.

Tests: `TestStandbyThatIsSilentlyCutFromItsLANStaysInactive`, `TestEdgeThatIsSilentlyCutFromItsLANStaysReplaced`.

## An unready edge without a virtual address

An independent model tester found that such an edge stayed active after it had lost the gateway of its LAN. Its role ignored the routing
errors that make it unready. It is now unelected meanwhile (`TestEdgeWithAHostFaultHandsOverWithoutAnElection`).

## Open

The standby keeps the site until some LAN host sends a packet to another site, and if both edges masquerade the LAN
(`TestStandbyThatIsSilentlyCutFromAnIdleLANStaysInactive`, marked as expected to fail). Taking turns while both hear nothing was rejected
on paper: it would drop half of a one-way inbound flow after a correct takeover. A fix needs active probes of a configured LAN host.

**Failed attempt.** An edge gave up the site when its host sent "host unreachable" and the LAN had sent nothing since its claim. That ended the outage after 24 s,
when the ARP entry had expired. But an unused address causes the same error. After a correct takeover, an independent model tester's one ping to such an address returned the site
to the edge that was cut off, for 24 s, and a ping a second cost one-way flows 50%. The change was undone.
