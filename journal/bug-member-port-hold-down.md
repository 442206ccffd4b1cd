# A member's port failure lengthens the hold-down of its PoP (open)

- **Found by:** small random scenario 14.
- **Symptom:** the designated member loses a port for 12 s, and 10 s later the provider fails. Calls return to that provider after 15 s instead of 2.5 s. No packet is lost.
- **Cause:** the port and the paths of that member have failed twice, and its reports stand for the PoP.
- **Not attempted:** if a standby forgot its failures, a flapping port of one member would lose packets at each flap. If a hold-down made it a standby,
  a sibling that missed the flaps of a provider would use that provider at once.
- **Test:** `TestPortFailureOfAMemberLengthensNoHoldDownOfItsPoP`, as an expected failure.
