# A second restore revoked a valid router

**Found by** an independent model tester of the [fix for routers that were enrolled again](bug-second-restore-revives-revoked-key.md#a-router-that-was-enrolled-again), which caused it.

**Symptom.** An edge joined after the right backup and was revoked. The wrong backup was restored, and then the right one. A WireGuard router that only the right one had was cut off.

**Cause.** Any revoked node ID that the backup did not know counted as a possible second enrollment of the router.

**Fix.** The 4,096 IDs that follow the backup's last one do not count. Its own history assigned them, and there a second enrollment revokes the router's first ID. A restore on another host
that selects the backup's generation starts among these IDs with a probability of 2 in a million.

**Open.** If any node joins and is revoked between the two restores, the routers that the first dropped are still revoked. The PoPs hold a revoked node's ID but not its key, so they
hold the same as if the node had been the router. Telling the two apart needs revoked keys in the state and in the signed configuration, which was not attempted. Without the rule, a revoked key would work again, which is worse.
The audit log names the router, and `site wireguard --public-key` enrolls it again.

**Test.** `TestRevocationOfAnotherNodeLeavesADroppedRouterValid`, whose second case is marked.
