# Three hosts with one edge's key displaced each other

- **Found by:** an independent model tester of the edge.
- **Symptom:** with two clones, 51 to 95% of the site's inbound packets went to them, and `status` seldom warned.
- **Cause:** a PoP remembered only the last displaced run, so the third host always looked like a restart.
- **Fix:** it remembers 16, each with whether it has returned.
- **Cost:** none.
- **Test:** `TestOriginalEdgeKeepsItsIdentityBesideTwoCopies`.
