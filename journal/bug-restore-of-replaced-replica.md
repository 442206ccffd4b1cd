# No PoP connected to a restored replica that had been replaced

**Found by** an independent model tester of the operator tools.

**Symptom.** A replica was replaced after the backup. `controller init --from-backup` under its name and address stayed `restoring`.

**Cause.** The host takes the node ID in the backup, and the PoPs expected the later one at that address.

**Fix.** A PoP that finds another replica of the cluster at a known address dials that ID from then on. The check protected nothing, because every replica holds the CA key.
Accepting any ID was rejected: two entries with one address would keep displacing each other's connection.

**Cost.** One failed handshake. A PoP of 0.2.0 still needs the ID in its `enrollment.json`.

**Test.** `TestPoPFollowsAnotherReplicaAtAKnownAddress`.
