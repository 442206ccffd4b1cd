# The Go client's `Backup` never ended without a deadline

- **Found by:** an independent model tester of clients.
- **Cause:** only unary calls got the documented default timeout.
- **Fix:** without a deadline, `Backup` fails after 30 s without data. `Watch` is documented to run until its context ends.
- **Cost:** none.
- **Test:** `TestBackupWithoutADeadlineEnds`.
