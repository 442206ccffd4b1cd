# A hung disk kept an edge from installing routes

- **Found by:** an independent model tester who checked a record of requests.
- **Symptom:** packets for a new prefix left by the uplink while a write did not return.
- **Cause:** one goroutine installed each assignment and then stored it.
- **Fix:** writes run on their own goroutine. After 1 s, the kernel marks the prefixes as unstored, as after a failed write.
- **Tests:** `TestHungDiskDelaysNoRouteOfEdge`.
