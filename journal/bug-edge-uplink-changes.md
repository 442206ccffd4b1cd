# An edge missed changes of its uplinks

- **Found by:** an independent model tester of edges.
- **Symptom:** with a fixed port, the edge stayed down after its address changed. A recreated metered uplink was used again after up to 43
  s.
- **Cause:** the socket kept replying from the last address that it had received on, as a PoP's must. Only a probe every 45 s found the
  metered socket dead.
- **Fix:** an edge's sockets always follow the routing table. The edge reads the index of a metered interface each second, and probes its
  links when that changes.
- **Tests:** `TestEdgeWithFixedPortFollowsNewAddress`, `TestRecreatedMeteredUplinkIsBoundBeforeItsNextProbe`.
