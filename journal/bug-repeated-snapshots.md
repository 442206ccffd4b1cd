# An emptied replica was sent its snapshot ten times

**Found by** independent model testers of the replicated store and of field conditions.

**Symptom.** Behind 10 Mbit/s, 11 MB of state took 107 MB and 81 s. The replica read as healthy after the first copy, while new entries
waited behind the others. When a second follower stopped, writes failed for over 80 s. The leader grew to 1.4 GB.

**Cause.** The leader queued a new deep copy of the snapshot every 500 ms until the follower reported progress. The filter for duplicates
remembers one message, and Raft's large probes alternated with the copies.

**Fix.** The 500 ms start when the previous copy has been written. Raft's appends are withheld while the follower lacks what precedes them.

**Cost.** None.

**Test.** `TestEmptiedReplicaOnASlowLinkGetsOneSnapshot`.
