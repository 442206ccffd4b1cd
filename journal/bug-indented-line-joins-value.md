# One further space turned two ports into a range

**Found by** an independent model tester of the clients.

**Symptom.** A rule allowed `- 22` and `- 443`, and the second item was indented by one more space. `apply` succeeded, and port 80 was open.
An indented `destination_ports:[22]` likewise became part of a rule's name, and the rule matched everything.

**Cause.** YAML continues an unquoted value on a further indented line, and `22 - 443` is a valid range.

**Fix.** No YAML file may have an unquoted value of several lines.

**A regression.** An independent model tester of that fix found it quadratic in the length of a line: 112 s for 3 MB. Each search now continues from the last (`TestEachValueIsSearchedAfterThePreviousOne`).

**Cost.** A long name that a generator wraps needs quotes, and so does one with spaces whose anchor is on the line before.

**Tests.** `TestAmbiguousValuesAreRejected` and `TestUnambiguousValuesAreAccepted`.
