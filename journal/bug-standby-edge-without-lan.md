# A standby edge without a working LAN took the site's traffic (partly open)

- **Found by:** an independent model tester of edges.
- **Symptom:** replugging the standby on a spanning-tree switch stopped inbound traffic for 6.1 s.
- **Cause:** the port had its carrier but forwarded nothing, so keepalived took the address, and a newly elected edge always won.
- **Fix:** an election within 5 s of a new carrier, or at the edge's start, is tentative. It wins only once the other edge is unelected or
  unreachable.
- **Cost:** if the active edge loses power just then, the takeover waits for the PoPs to notice, as without an election.
- **Tests:** `TestTentativelyElectedEdgeReplacesOnlyAFailedOne`, `TestAddressAfterNewCarrierIsTentative`.

## Open

A standby whose LAN fails without a loss of carrier still takes over, until its LAN returns (`TestStandbyThatIsSilentlyCutFromItsLANStaysInactive`,
marked as expected to fail). Both hosts see the same when the active one is cut off, so preferring the incumbent only moves the outage. A fix
needs a third host on the LAN as a witness, which was not attempted.
