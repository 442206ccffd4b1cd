# A replica behind a NAT cannot use one port on two providers

**Found by** an independent model tester of the operator's tools.

**Symptom.** `controller init` with two public addresses that the host lacks fails with "0.0.0.0:7400 is used by another port".

**Cause.** The command cannot know which local address each NAT maps to, so both ports get the wildcard. One shared socket would
not choose the provider that a datagram leaves by.

**Still open.** The manual states the limit, and the error now names the cause and the remedy: one UDP port per provider.

**Rejected.** Binding the advertised addresses would make `init` succeed with a replica that receives nothing. A flag for the listen addresses would be a new feature.
A second model checked this. The arguments and the host are the same whichever local address each NAT maps to, so no choice of listen addresses is right for every mapping.

**Failed attempt.** Ports with the same wildcard address shared a socket, and `init` succeeded. An independent model tester put three such replicas behind one-to-one NATs, and the outage of either
provider then ended their majority. The change was undone.

With one UDP port per provider, [the default route](bug-replica-behind-nat-needs-default-route.md) still matters.

**Test.** `TestReplicaBehindNATNeedsOneUDPPortPerProvider`.
