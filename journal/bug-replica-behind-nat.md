# A replica behind a NAT cannot use one port on two providers

**Found by** an independent model tester of the operator's tools. This bug is open.

**Symptom.** `controller init` with two public addresses that the host lacks fails with "0.0.0.0:7400 is used by another port".

**Cause.** The command cannot know which local address each NAT maps to, so both ports get the wildcard. One shared socket would
not choose the provider that a datagram leaves by. A fix needs a new flag for the listen addresses, and was not tried.

**Test.** `TestReplicaBehindNATInitializesWithTwoProviders`.
