# Replicas behind NATs depend on the provider of their default route

**Open.** Found by an independent model tester of [an attempt to share one UDP port](bug-replica-behind-nat.md). Version 0.2.0 has it too.

**Symptom.** Replicas behind one-to-one NATs have one UDP port per provider, and the files that `init` and `join` write. When the provider of the default route fails,
they lose their majority and refuse writes.

**Cause.** The host lacks the public addresses, so each port listens on the wildcard. Such a socket dials from the address of the default route, whatever its provider.

**Why it stays.** The arguments and the host are the same whichever private address each NAT maps to, so the command cannot choose. With the private
addresses in `listen`, as the manual asks, writes survive.

**Tests.** `TestReplicasBehindNATSurviveTheProviderOfTheDefaultRoute` shows the bug, and `TestReplicasBehindNATSurviveAProviderWithPrivateListenAddresses` the remedy.
