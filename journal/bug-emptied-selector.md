# An emptied selector list matched everything

**Found by** a model reading the journal: removing the last prefix of a rule in the output of `get -o json` gave a rule for all
addresses.

**Cause.** The API accepted empty selectors in a rule with all eight selector keys, and `get -o json` printed all eight.

**Fix.** JSON requests may have no empty selector, and the output omits unset ones. The Go client refuses a selector that is empty and not nil, before it encodes the request.

**Still open** for binary requests of other clients. In protobuf an empty list and an omitted one are the same bytes. Telling them apart needs another schema,
which would break every client.

**Failed attempt.** The server refused a binary `put` in which a rule lacked a list that the stored rule at its index had. It then refused a valid request, the replacement of the initial default policy:
rules have no identity across writes. Nor has a new rule anything to be compared with. The server gets the same bytes for a mistake as for a rule that is meant to match everything, so it must accept both or neither.

**Cost.** A JSON encoder must omit default values, and rules that `get -o json` of 0.2.0 printed must lose their empty keys. A script that reads a selector from that output
must allow for a missing key. A Go program must leave an unset selector nil.

**Tests.** `TestJSONOutputOmitsUnsetSelectors` and `TestJSONRejectsAmbiguousSelectors`. `TestBinaryRequestWithEmptiedSelectorIsRefused` shows the open case.
