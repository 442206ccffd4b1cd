# A leader that could send only heartbeats kept leading

**Found by** an independent model tester of the replicated store.

**Symptom.** Both uplinks dropped the leader's datagrams above 1,200 bytes. No write succeeded after the first large one.

**Cause.** Heartbeats are small and have their own connection, and nothing watched the commit index.

**Fix.** A leader that has committed none of its pending entries for 5 s steps down, provided that the others are a majority without it.
It does not campaign for another 5 s, because its longer log would win. The timeout grows by 8 s per MB to be sent, including a snapshot if
the majority needs one: at the 2 MB/s that the other timeouts assume, successive leaders would restart a slow transfer for ever.

**Cost.** Such a failure takes over 5 s to repair, not the 3 s of a silent leader. A shorter timeout would depose leaders whose followers' disks are
slow but within their limit.

**Test.** `TestLeaderThatCannotSendEntriesStepsDown`.
