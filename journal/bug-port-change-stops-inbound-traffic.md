# A change of port stopped the inbound traffic of a line that only received

- **Found by:** a model that reproduced [opposite one-way failures](bug-opposite-one-way-uplinks.md) on real processes.
- **Symptom:** a site's only line lost its outbound direction. Its inbound flows stopped 3.7 s later, until the repair.
- **Cause:** a link that is down changes its source port, and the edge closed the previous socket. The PoP could not learn of the new port.
- **Fix:** the socket on which a link last worked stays open, and the link tries new ports on another. It is replaced only if no other socket is free or can be bound.
  It may be bound to a deleted interface, so a new link starts on the sockets of the active one.
- **Limit:** the flows still stop when the PoP forgets the silent edge after 3 minutes, or its [keys expire](bug-one-way-backbone.md).
- **Tests:** `TestEdgeThatCannotSendStillReceivesAfterAPortChange`, `TestNewLinkWorksAtOnceAfterItsUplinkWasRecreated`.
