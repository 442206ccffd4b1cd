# Nodes of two versions

## Problem

Protobuf keeps unknown fields and reports nothing. In 0.1.0 an unknown command fell through a type switch and succeeded, so
an older replica diverged silently, and a PoP compiled a rule without its unknown selector, which matched more packets.
0.1.0 cannot be changed, and the only thing that it checks is the format version.

## Options

| Option | Result |
| --- | --- |
| One cluster version | Simple, but each new field needs a hand-written check of that version, which can be forgotten. Kept only for changed results of old commands, which no schema shows. |
| A list of named features, or a field option with a test that demands it | Still a step per field, while several fields were being added at once |
| Features derived from the descriptors, against a frozen table of 0.1.0's highest field numbers | Chosen. Nothing to declare. |
| Check against live reports only | After a restart, one dead replica would block every write with a new field. That breaks the promise about minorities. |
| Keep the reports in Raft's membership | 0.1.0 drops unknown JSON keys when it rewrites the list, and PoPs need another place anyway |
| An inventory in the state machine | Chosen. Its command is itself a feature, so it is first written when the last replica is upgraded, and its format version then stops 0.1.0. |

The first design stopped a replica at any unknown enum value. But 0.1.0 logs `objective: 99` from any client and rejects it only
when applying it, so such a log would have stopped every upgraded replica. Unknown values are now refused before the proposal,
and tolerated in the old format.

Refusing every write to an object that has a feature would let one outdated PoP block a drain or a revocation. Only added features count.

## Cost

The check walks each message by reflection. In one run of three iterations on a busy machine, against 0.1.0 and so including
other changes, a PoP compiled 9,000 sites in 54 ms instead of 37, and 90,000 in 510 ms instead of 435. A one-site write took
0.12 to 0.24 ms instead of 0.11 to 0.19 in the state machine.

## Rolling upgrade from the released binary

Three replicas, three PoPs and two edges ran 0.1.0, with a client writing throughout. While the replicas were replaced in turn, 928 of 928
datagrams returned, 221 of 221 writes were kept, and the three exports were equal. A PoP with a second member was refused
after each of the first five restarts, and accepted after the last PoP's. A 0.1.0 replica then stopped at the log, and a 0.1.0
PoP was refused the configuration.

## Open

Edges report nothing. They apply only their assignment, which no write can yet give a new meaning, but the first field that does will need it.
