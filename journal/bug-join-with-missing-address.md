# A join with a missing address left a PoP that could not start

**Found by** an independent model tester of field conditions.

**Symptom.** `pop join` ran while one provider's address was missing. The PoP then exited at every start with `address already in use`.

**Cause.** A missing address was taken for a NAT's, so the join wrote `0.0.0.0:7000` beside another provider's `IP:7000`. Validation compared addresses only for equality.

**Fix.** Where the wildcard would conflict, `pop join`, `controller init` and `controller join` keep the advertised address, which is bound once it appears. Validation rejects the overlap.

**Cost.** If that one address really is a NAT's, the node starts without that provider, and warns until the file has the private address.

**Test.** `TestJoinWithAMissingAddressWritesPortsThatCanBeBound`.
