# A link that stayed down never changed its source port

- **Found by:** an independent model tester of clients.
- **Symptom:** with three links, one whose NAT mapping broke was still down 40 s later.
- **Cause:** an uplink had two sockets, and working links could hold both.
- **Fix:** an uplink has four. If all are in use, one that the active link does not use is replaced.
- **Cost:** with over four links, working standby links may change their port too.
- **Tests:** `TestEachOfThreeLinksChangesItsPort`.
- **Open:** that cost breaks the promise that working links keep their port. A socket for each link would keep it, and was not built. `TestWorkingLinksKeepTheirPortWhileSixLinksFailInTurn` shows it.
