# Thousands of declared PoPs stalled the planner

**Found by** an independent model tester of object lifecycles. With 4,095 PoPs, of which three had joined, the leader took over 3
GiB and missed a failure.

**Cause.** The topology had every declared PoP, and a solve takes cubic time.

**Fix.** If over 128 PoPs have not joined, the topology omits them. The status still lists them as down.

**Cost.** Such PoPs have no paths or members in the status. Thousands of PoPs that have all joined would still be too slow, and the
health would then be `unknown`.

**Test.** `TestManyUnjoinedPoPsStayOutOfTheTopology`.
