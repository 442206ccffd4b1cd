# A link that stayed down never changed its source port

- **Found by:** an independent model tester of clients.
- **Symptom:** with three links, one whose NAT mapping broke was still down 40 s later.
- **Cause:** an uplink had two sockets, and working links could hold both.
- **Fix:** an uplink has four. If working links use them all, a link that is down moves to the next one. Replacing a socket instead, as the first fix did,
  changed the port of working standby links.
- **Cost:** in that case, the link alternates between four ports and gets no new one.
- **Tests:** `TestEachOfThreeLinksChangesItsPort`, `TestWorkingLinksKeepTheirPortWhileSixLinksFailInTurn`.
