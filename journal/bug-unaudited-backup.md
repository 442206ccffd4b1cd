# A backup left no audit entry

**Found by** a model reading the journal. A backup exports the CA key.

**Cause.** `Backup` was only a read.

**Fix.** It commits an audit entry before it sends the first byte. It skips that while a replica of an earlier version could not
apply the command. An offline backup reads the disk, and is not audited.

**Cost.** One write per backup.

**Test.** `TestBackupIsAudited`.
