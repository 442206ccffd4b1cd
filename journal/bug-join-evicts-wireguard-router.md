# The join of a second edge evicted a WireGuard router

- **Found by:** an independent model tester of edges.
- **Symptom:** `edge join` for `SITE/1` succeeded without `--replace`, and the site's router lost its tunnel for good.
- **Cause:** a site has either edges or a tunnel, but the configuration did not say that a key was a router's.
- **Fix:** `site wireguard` enrolls the key with `is_wireguard_router`, and any join of that site then needs `--replace`. The mark is stored
  in an existing field, so no PoP needs an upgrade. Only the new request field sets it, so older logs keep their results.
- **Rejected:** marking every key from `set_identity` would refuse the second edge of sites that a program enrolls.
- **Cost:** a key that 0.2.0 enrolled has no mark until the command is repeated with it. While a replica runs 0.2.0, the command enrolls
  without the mark and warns.
- **Tests:** `TestJoinReplacesARouterOnlyExplicitly`, `TestSecondEdgeCannotEvictWireGuardRouter`.
