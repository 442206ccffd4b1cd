# An edge delivered nothing after a downgrade to 0.1.0

**Found by** an independent model tester of the operator tools.

**Symptom.** After the documented downgrade, every ping got "No route to host", while `/readyz` was 200.

**Cause.** An edge's rules and `unreachable` routes outlive it on purpose, so that it fails closed. Version 0.1.0 does not know them, and only `edge erase`
removed them, together with the key.

**Fix.** `edge erase --routes-only` is a step of the downgrade. It cannot be automatic: a stopping edge does not know which version starts next, and 0.1.0 is released.

**Cost.** One command on each edge. Until the edge starts again, the tenant's packets follow the host's own routes, as they always did with 0.1.0.

**Test.** `TestErasingOnlyTheRoutesKeepsTheEdgeEnrolled`.
