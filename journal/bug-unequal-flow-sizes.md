# Latency flows of unequal size lost packets beside idle paths

Found by an independent model tester of the forwarding core.

**Symptom.** Two flows of 11 Mbit/s among 40 small ones lost 16% on four paths of 20 Mbit/s.

**Cause.** The solver divided a demand in units of the mean flow, so the second route was too small for a large one. The ingress moved a flow only into free capacity.

**Fix.** The ingress reports its large flows, in a new field that 0.2.0 ignores. The solver resizes or adds routes until each fits one whole. An ingress with an overloaded route packs
its large flows first, in descending order, and the small ones follow.

**Failed attempt.** Swapping one large flow for smaller ones left a route overloaded with four large flows of different sizes.

**Cost.** Rounding can plan a few percent more than the demand. Large flows of different members are packed by each member alone.

**Tests.** `TestLatencyFlowsOfUnequalSizeUseIdlePaths`, `TestEachLargeFlowFitsOneRoute`.
