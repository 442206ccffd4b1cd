# An edge stayed in a deleted network namespace

- **Found by:** an independent model tester of clients.
- **Symptom:** after `tun.network_namespace` was recreated, the edge was ready, delivered nothing, and 50 of 50 packets left in cleartext.
- **Cause:** the edge's descriptors kept the old namespace alive, so its device never vanished.
- **Fix:** the edge compares the path every 50 ms. It is not ready while the path is missing, and guards a new namespace and exits.
- **Cost:** the new namespace is unguarded until that check.
- **Tests:** `TestEdgeGuardsRecreatedNamespaceAndExits`.
