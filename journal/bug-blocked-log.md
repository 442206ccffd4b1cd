# A blocked log froze every role

**Found by** an independent model tester of field conditions. With a full log pipe, a PoP ignored a revocation, an edge did not
fail over, and the leader stopped planning.

**Cause.** Each record was written to standard error by the goroutine that logged it, sometimes under a mutex.

**Fix.** Records go through a bounded queue to one writer goroutine. A full queue drops and counts them.

**Cost.** A crash can lose the records that are still queued. An exit waits up to 2 s for a blocked log.

**Test.** `TestBlockedLogOutputBlocksNeitherLoggingNorExit`.
