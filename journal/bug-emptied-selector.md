# An emptied selector list matched everything

**Found by** a model reading the journal: removing the last prefix of a rule in the output of `get -o json` gave a rule for all
addresses.

**Cause.** The API accepts empty selectors in a rule with all eight selector keys, and `get -o json` printed all eight.

**Fix.** The output omits unset selectors, so the API refuses an emptied one. The Go client refuses a selector that is empty and not nil, before it encodes the request.

**Still open** for binary requests of other clients, and for JSON rules with all eight keys. In protobuf an empty list and an omitted one are the
same bytes, and encoders that write default values give both as `[]`. Telling them apart needs another schema, which would break
every client.

**Cost.** A script that reads a selector from that output must allow for a missing key. A Go program must leave an unset selector nil.

**Test.** `TestJSONOutputOmitsUnsetSelectors`. `TestBinaryRequestWithEmptiedSelectorIsRefused` shows the open case.
