# One tenant's route list stopped a PoP

**Found by** an independent model tester of tenant isolation. An edge asked for 1.9 million routes, and another tenant's calls
stopped for 13 s.

**Cause.** A forwarding worker built and encoded the list, at a cost of prefixes times backup prefixes.

**Fix.** One goroutine per tenant builds the documents, with a set for the backup prefixes. Each edge has at most one build
pending, and its own cached document, so a site's two edges no longer evict each other's.

**Cost.** A tenant can keep one processor of its PoPs busy with builds, beside the workers.

**Test.** `TestSlowAssignmentBuildDelaysNeitherWorkerNorOtherTenant`.
