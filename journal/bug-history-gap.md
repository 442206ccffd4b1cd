# Damage inside the history was never repaired

**Found by** a model review of the [design's own limits](incident-history.md), and reproduced in a package test.

**Symptom.** One changed byte in an old segment removed the rest of that segment from a replica for good, although its peers had the records. An emptied replica
could copy the gap.

**Cause.** The version vector was the highest sequence of each origin, and later segments took it past the gap.

**Fix.** A store records the sequences that it skips, and every pull asks for them. Version 0.2.0 ignores that field. Dropping everything after the damage
was rejected: a sole replica would lose intact records.

**Cost.** A record that is fetched again is kept for another 8 days.

**Test.** `TestAPeerReplacesDamageInsideAnOldSegment`.
