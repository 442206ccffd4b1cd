# A port that was declared again showed 1e13 Mbit/s

**Found by** an independent model tester of configuration changes.

**Cause.** The byte counts of its paths restarted at 0, and the rate's unsigned difference wrapped.

**Fix.** A link keeps the counts of a removed path, so they never fall. It costs 128 bytes per link.

**Test.** `TestRedeclaredPortHasItsRealRate`.
