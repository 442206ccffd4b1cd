# The last member of an undrained PoP was safe to stop

**Found by** a model reading the drain's conditions, and reproduced in virtual time.

**Symptom.** With its siblings dead or drained, an idle member was safe to stop. Routes and sites still used its PoP, so stopping it was a failure of that PoP.

**Cause.** A member's drain looked only at its packets.

**Fix.** It also needs an active sibling that is undrained or was drained later, or else a complete drain of the PoP, which that of all its members implies.

**Cost.** Beside a dead, undrained sibling, the last member needs `pop drain NAME`.

**Test.** `TestDrainOfTheLastActiveMemberWaitsForThatOfItsPoP`.
