# A dead uplink left the status

**Found by** an independent model's review of the manual, which stated it as a limit.

**Symptom.** Some minutes after an uplink died, its site was `up` again and the incident closed. The same held for a dead second edge, and an
uplink that was dead from the start never showed.

**Cause.** A PoP reported only the uplinks that had a session, and drops a silent one.

**Fix.** An edge's status has its number of uplinks, in spare bits. A PoP reports each uplink and joined edge without a session as down: at once
if it listed it before, and otherwise after 92 s. Remembering only the dropped sessions would have failed at each restart of a PoP.

**Cost.** A second edge that is switched off keeps its site `degraded` until it is revoked. Edges of 0.2.0 send no number.

**Tests.** `TestDeadUplinkStaysInTheStatus` and `TestDeadEdgeStaysInTheStatus`.
