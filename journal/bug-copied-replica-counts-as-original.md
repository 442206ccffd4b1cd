# A copied replica counted as the original

**Found by** a model review of the documented limits, and reproduced in the store's cluster harness.

**Symptom.** While a copy ran on another host, its frames were accepted, and a failed original stayed reachable.

**Cause.** Incoming connections identify only the certificate, which both processes have.

**Fix.** A replica answers a dial with its boot ID. The dialer then refuses every other process of that member that it has seen.

**Rejected.** Refusing each new process until a dial confirms it would add two round trips to every restart. In those round trips a copy
receives no request, so it can acknowledge nothing.

**Limit.** A copy that starts while the original does not answer cannot be told from a replica that has moved, and takes its place after the checks for a rollback.

**Cost.** 8 bytes per connection. A replica that was started at new addresses before its old process was stopped must be restarted.

**Test.** `TestCopyDoesNotCountAsAFailedReplica`.
