# A class that changed to one copy kept its second

Found by an independent model tester of the forwarding core.

**Symptom.** `route get` still listed the second copy of a pair with traffic, and the drain of that copy's port never finished.

**Cause.** The solver took over the installed second copy for every class, and replaced it only for classes with two.

**Fix.** It takes it over only for those classes. There is no cost.

**Test.** `TestClassThatChangesToOneCopyLosesItsSecondCopy`.
