# A restarting edge released prefixes that it had learned

- **Found by:** an independent model tester of edges.
- **Symptom:** after a full disk or an emptied data directory, all of over 6,000 packets left in cleartext while the PoPs were
  unreachable.
- **Cause:** the edge removed every route that its files lacked. The fallback was the assignment of the join, and no file in the credentials
  directory had a hub's default route.
- **Fix:** each assignment is also stored in the credentials directory. A prefix that cannot be stored is marked in the kernel by a route
  with its own metric, and the next run adopts it. Installed default routes stay until a PoP has confirmed the assignment.
- **Rejected:** adopting every installed route would defeat the release of a prefix by an edit of `known-prefixes`.
- **Cost:** one more file write per assignment. What no disk could store does not outlast a reboot. That cannot be fixed:
  the host is then the same as one that never learned the prefix, which must send such packets to the Internet.
- **Tests:** `TestRestartingEdgeReleasesNothingAndLeavesNothing`.
