# A copied replica counted as the original

**Found by** a model review of the documented limits, and reproduced in the store's cluster harness.

**Symptom.** While a copy ran on another host, its frames were accepted, and a failed original stayed reachable.

**Cause.** Incoming connections identify only the certificate, which both processes have.

**Fix.** A replica answers a dial with its boot ID. The dialer then refuses every other process of that member that it has seen.

**Rejected.** Refusing each new process until a dial confirms it would add two round trips to every restart. In those round trips a copy
receives no request, so it can acknowledge nothing.

**Limit.** A copy that starts while the original does not answer cannot be told from a replica that has moved, and takes its place if it has the same addresses and passes the checks for a rollback.

**Cost.** 8 bytes per connection. A replica that was started at new addresses before its old process was stopped must be restarted.

**Test.** `TestCopyDoesNotCountAsAFailedReplica`.

## A clone at new addresses

A model's reading of the fallback to announced addresses found this, and the cluster harness reproduced it. A clone of a volume passes the check for a copied marker. A replica that could
not reach the original dialed the clone, and the two formed a second majority, which served stale reads.

**Fix.** The marker records the replica's addresses. If a start keeps none, the marker is a copy. It then needs a replica of every majority to dial it, and those refuse the original.

**Cost.** While one of three replicas is down, another can change all its addresses only with `controller confirm-files`.

**Tests.** `TestCloneAtNewAddressesFormsNoSecondMajority` and `TestReplicaAtNewAddressesNeedsAConfirmationWhileAPeerIsDown`.
