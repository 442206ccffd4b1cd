# A large routing table delayed the repair of routes

- **Found by:** an independent model tester of field conditions.
- **Symptom:** with 950,000 routes on the uplink, a removed route returned after 2.4 to 3.9 s. With 50,000 and a hub it did not return in 25
  s.
- **Cause:** each event dumped all routes. Beneath a hub's default route, each route of the uplink got a rule and routes that changed no
  lookup.
- **Fix:** a repair dumps only the edge's tables and installs the last plan, beside the goroutine that plans. Routes that cannot change the
  plan get no state, and their events start no pass.
- **Cost:** a new prefix still waits for one dump of the host's routes.
- **Tests:** `TestInternetRoutesCostNoStateAndNoPass`.
