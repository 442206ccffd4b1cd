# A flood harmed calls that filled over half of one route

- **Found by:** a test for [marked transfers](bug-marking-displaces-bulk.md).
- **Symptom:** 25 calls took 3 of 20 Mbit/s. For as long as another tenant flooded their class, they lost 15%. Earlier tests had 10 calls.
- **Cause:** tenants share each route equally, and the calls were all on the fastest. They could move only to a route with room, and the flood left none.
- **Fix:** in a capped demand, a flow beyond its share moves to a route on which its tenant has some of its share left.
- **Cost:** those calls take a slower route.
- **Test:** `TestFloodThatYieldsToBulkTakesNothingFromOtherCalls`.
