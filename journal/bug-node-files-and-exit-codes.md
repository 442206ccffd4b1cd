# Three small faults of the operator tools

**Found by** an independent model tester of the operator tools, as leads.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Under umask 077, `init` and `join` made a configuration directory that the service user could not enter | `mkdir` applies the umask | New directories get their mode explicitly | `TestServiceUserCanReadTheConfigurationUnderAStrictUmask` |
| `restore`, `backup --offline` and `controller login` exited with 1 on an invalid node file, not 2 | Each command mapped the error itself | One function reads the file | `TestInvalidReplicaFileGivesExitCodeTwo` |
| A unit could not start on a read-only disk (from reading) | Its `chown` must succeed | The unit ignores that failure | None: it needs systemd |

The fixes have no cost.
