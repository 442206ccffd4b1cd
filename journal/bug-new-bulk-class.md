# A move to a new bulk class, or by a class rate, drops packets

**Found by** an independent model tester of traffic engineering. Open: no fix has been attempted.

**Reproduction.** Four PoPs have two providers and idle ports of 50 Mbit/s, and a `default` flow runs at 25 Mbit/s. Each case showed in 3 of 3 runs:

| Change | Lost packets |
| --- | --- |
| One `apply` creates a class with `objective: bandwidth`, and a rule that moves the flow to it | 197 to 199 |
| The site gets `class_rates_mbps: {default: 1}`, which demotes the flow to bulk | 220 to 511 |

If the class is created beforehand, nothing is lost.

**Probable cause.** The flow starts under the bulk limit of an idle pair, until the next epoch. The [reservations](bug-policy-change-to-bulk.md) of `internal/controller/planner/reclassification.go`
cover only classes that already have routes, and only changes of policies.

**Possible fix.** Count a lower class rate as a reclassification, and plan a new bandwidth class before its revision is published.

**Test.** `TestNewBulkClassOrClassRateLosesNothing` loses 50 to 100 packets of a flow of 6 Mbit/s.
