# A member's port failure lengthened the hold-down of its PoP

- **Found by:** small random scenario 14.
- **Symptom:** a member lost a port for 12 s, and 10 s later the provider failed. Calls returned to that provider after 15 s instead of 2.5 s.
- **Cause:** the port and the paths of that member had failed twice, and its reports or its sites' calls depend on them.
- **Fix:** a standby and its peers forget those flaps. The member has a hold-down of its own instead, which only a port that its siblings still have can start. So
  a flapping port keeps that member on standby for longer, and loses no packet at further flaps.
- **Regression:** an independent model tester found that this kept traffic on a drained sibling, so the hold-down needs an undrained one (`TestHoldDownOfAMemberKeepsNoTrafficOnADrainedSibling`).
- **Cost:** a member returns 2.5 s after its port, and 15 s or more after a second failure within a minute. A standby also forgets the flaps of a whole provider.
- **Tests:** `TestPortFailureOfAMemberLengthensNoHoldDownOfItsPoP`, `TestFlappingPortOfAMemberLosesNothingAfterItsSecondFailure`. The first one used to fail without any port
  failure, because the other providers were within the solver's hysteresis. They are now 15 ms slower, and it fails the port of each member in turn.
