# A WireGuard site was down long after its PoP restarted, and is down while it is dead

- **Found by:** the measurements of `TestWireGuardFailover`.
- **Symptom:** after a restart, the site was down for 15 s if the router was sending, and otherwise for up to 2 minutes.
- **Cause:** the PoP forgot the router's address, so only the router's timers could start a handshake.
- **Fix:** the PoP stores the addresses in `routers.json`, and initiates once it has a configuration. The gap is 0.1 to 0.3 s after its start.
- **Cost:** at most one write a second, while addresses change. A router that connected in the last second, or to 0.2.0, waits as before.
- **Test:** `TestRestartedPoPReconnectsIdleWireGuardRouter`.

## Open: a dead PoP or member

`TestWireGuardSiteSurvivesItsPoP` shows it. No fix exists while the router is stock and each private key stays on its node:

1. WireGuard maps a destination address to exactly one peer, by `AllowedIPs`, and no timer or message changes that table.
2. It accepts a source address only from that same peer, so a second peer can neither get the site's packets nor deliver any.
3. A peer is a public key. Only a holder of its private key can complete a handshake, or make the router roam.

So another machine can take over only with the dead one's private key, or with a program on the router, which is what the edge is. One key
per site, shared by all members of both PoPs, would allow it. That needs a distribution of secrets that the product lacks, lets any of those machines
pose as the others until every router's file is replaced, and works only behind a NAT that admits a host to which the router has never sent. It was not built.
