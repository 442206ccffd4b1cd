# An edge panicked when its only PoP was revoked

- **Found by:** an independent model tester of life cycles.
- **Symptom:** a nil dereference in `confirmSwitch`, in 4 of 5 runs.
- **Cause:** a PoP without keys selects member 0. With no link to that member, there was no best PoP.
- **Fix:** the edge then has no active PoP.
- **Tests:** `TestEdgeOutlivesRevocationOfItsOnlyPoP`.
