# A change of the network namespace leaves the edge's rules behind (open)

- **Found by:** an independent model tester of the clients, as a lead.
- **Symptom:** after a change of `tun.network_namespace`, the previous namespace refuses the tenant's prefixes until a reboot, also after `edge erase`. Nothing leaks.
  `edge erase --routes-only` before the change avoids it.
- **Cause:** the edge stores its previous `tun.name`, but not the namespace.
- **Not attempted:** erasing at a stored path. That path may now lead to the current namespace, or to one that another edge guards, and erasing those rules would leak cleartext.
- **Test:** `TestEraseRemovesRulesOfAPreviousNamespace`, which is expected to fail.
