# One tenant's slow readers blocked other tenants

**Found by** an independent model tester of tenant isolation. Five slow readers of large responses stopped the reads of another
tenant.

**Cause.** The size of a response is known only after the work, so four concurrent ones took one account past the pool's limit.

**Fix.** An account counts against the pool only up to its own limit.

**Cost.** Unsent responses can exceed the pool's limit by the overshoot of eight accounts.

**Test.** `TestResponsesOfOneAccountCannotFillThePool`.
