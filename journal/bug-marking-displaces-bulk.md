# A tenant that marks everything displaces other tenants' bulk

**Open.** Found by runs in virtual time, during [the work on contention](contention.md).

**Cause.** The solver places latency classes before bulk, and demands are reported by class, not by tenant. Tenants are equal only within one class on one route.
So a tenant without `class_rates_mbps` that marks its transfers as voice takes capacity from all bulk: in the test, 0.02 of 4 Mbit/s arrive. Within a class, it can gain a third of a route by opening flows.

**No fix was tried.** A minimum for bulk would drop real calls after a cut, because nothing tells them from marked transfers. A fix needs demands by tenant in the reports and the solver.
Until then, an operator sets `class_rates_mbps` on each site. The excess then travels as bulk, where tenants are equal.

**Test.** `TestTenantThatMarksEverythingDisplacesNoBulk`.
