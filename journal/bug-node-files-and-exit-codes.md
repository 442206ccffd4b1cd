# Small faults of the operator tools

**Found by** an independent model tester of the operator tools.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Under umask 077, `init` and `join` made a configuration directory that the service user could not enter | `mkdir` applies the umask | New directories get their mode explicitly | `TestServiceUserCanReadTheConfigurationUnderAStrictUmask` |
| `restore`, `backup --offline` and `controller login` exited with 1 on an invalid node file, not 2 | Each command mapped the error itself | One function reads the file | `TestInvalidReplicaFileGivesExitCodeTwo` |
| A unit could not start on a read-only disk (from reading) | Its `chown` must succeed | The unit ignores that failure | None: it needs systemd |
| A command that stored new endpoints reset a shared profile's mode and group | The new file got only the old owner | It gets all three before it replaces the old one | `TestReplacingEndpointsKeepsModeAndGroup` |
| A relative `tun.network_namespace` started at the working directory | It was not resolved like the other paths | It starts at the node file | `TestRelativeNamespacePathStartsAtTheFile` |

The fixes have no cost.
