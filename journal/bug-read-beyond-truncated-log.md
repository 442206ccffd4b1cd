# A read beyond a truncated log could crash a replica

**Found by** an independent model tester's reading of the store. It was reproduced only in package tests.

**Cause.** Raft's memory storage panics at a read beyond its last index, and two reads could go there:

- `getEntries` read the last index and then the entries, and the disk's goroutine could truncate the log between the two. No caller is known to reach this:
  followers read only committed entries or with an idle disk, and a candidate's earlier writes end before its votes are sent.
- A stalled leader read up to the highest position that it had ever stored. After a truncation, that exceeds the log until the first entry of its term is stored.

**Fix.** Both use one function, which bounds the range and excludes appends with a mutex.

**Cost.** One uncontended lock per append. It is never held during I/O.

**Tests.** `TestEntriesCanBeReadDuringATruncation` and `TestTransferTimeCoversOnlyTheEntriesThatATruncationLeft`.
