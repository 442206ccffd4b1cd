# Invalid numbers in a manifest were stored

**Found by** an independent model tester of the operator's tools. `download_mbps: "null"` removed the limit, and
`path_capacity_mbps: 1e-9` was accepted.

**Cause.** Quotes were removed after the check for null, and the lower limit of the capacity was 0.

**Fix.** Both are refused. An explicit 0 still means an unset field, which the schema documents as unlimited for the rates.

**Cost.** None.

**Test.** `TestQuotedNullIsNoNumber`, `TestPathCapacityBelowTheMinimumIsRefused`.
