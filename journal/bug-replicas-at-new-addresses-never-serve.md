# Two of three replicas at new addresses never served

**Found by** an independent model tester of the [fix for clones](bug-copied-replica-counts-as-original.md#a-clone-at-new-addresses), which caused it.

**Symptom.** Two of three replicas restarted at new addresses at once. Every request failed, although all three had every write. So did a cluster of one that had once had a peer.

**Cause.** Each of the two may be a clone, and waited for the other. It had only the other's old addresses, and new ones are registered through a leader. The sole replica waited for an intact peer.

**Fix.** A hello lists the addresses that peers have announced but not registered, and a replica that has moved dials them. At first only an unconfirmed one did, and an independent model tester of the
operator's tools showed that four of five never elected a leader after `confirm-files`. The marker tells new addresses from copied files.
For new addresses alone, it suffices to reach every voter.

**Cost.** Such a start takes 7 s, in which members that joined after a clone was made can reveal it.

**Tests.** `TestAllReplicasButOneChangeTheirAddressesAtOnce`, `TestAllReplicasButOneAreConfirmedAtNewAddresses` and `TestSoleReplicaThatHadAPeerChangesItsAddress`.
