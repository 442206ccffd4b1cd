# A route without a disjoint alternative had no backup

- **Found by:** the list of the project's known limits, and then reproduced in virtual time.
- **Symptom:** without a controller, the failure of one hop stopped the flows of a PoP behind a single transit PoP.
- **Cause:** backups had to avoid all transit PoPs of the route, and a local detour has only one.
- **Fix:** such a route gets a backup around each transit PoP and each hop that has one.
- **Cost:** a few more searches and backups, only for those pairs. Two faults can still need the controller.
- **Test:** `TestFlowsFindTwoTransitPoPsWithoutTheController`, and `TestSingleFailuresOfSparseBackbones`, which passed 60 of 60 seeds.
