# Fixes used the CPU time that the full-scale lab needs (partly open)

**Found by** a run of the lab with 120 PoPs, 9,000 sites and 20 writes a second, before the release of 0.3.0.

**Symptom.** The emulator fell 1 s behind, and 7 to 14% of the packets were lost. Version 0.2.0 saturated the same 32 cores, and also failed there, but lost under 1%.

**Cause.** With 70 PoPs, which fit, the PoPs took 11.9 cores instead of 9.1. Profiles showed work that earlier fixes had added:

- The check for a suspension read two clocks every millisecond, and each call woke the Go runtime's monitor thread.
- After any prefix had changed its owner, every packet of a two-copy class needed a second longest-prefix match for 3 s.
- Every policy change sorted a map for each attached site, twice.
- Each control datagram initialized an HMAC, and each wake of a PoP's session compared two lists of replicas by reflection.
- Followers [sent most revisions](bug-followers-overtook-the-leader.md) beside the leader.

**Fix.** The clocks are read without notifying the scheduler, the match is limited to reassigned prefixes, and the keys are sorted when a policy is compiled.
Each connection keeps its HMAC states, and the lists are compared directly. After the first two, the 70 PoPs took 9.7 cores.

**Kept.** A PoP syncs each revision, and stores its usage every second. Together that is about 2% of the lab's CPU time.

**Tests.** `TestReadingTheSuspendedTimeDoesNotNotifyTheScheduler`, `TestVerifyingAMACDoesNotAllocate` and `TestLookupsDoNotAllocate`.

## Open

After these fixes, three runs of each version alternated on an idle machine with 32 cores. The figures are medians.

| | 0.2.0 | 772ab63 |
| --- | --- | --- |
| Valid runs that passed | 3 | 1 |
| Steal time of each run | 0.4, 3.2, 0.7% | 3.2, 0.3, 0.2% |
| Cores of all PoPs, and of all replicas | 11.6, 1.5 | 12.5, 2.3 |
| Epochs | 195 | 334 |
| Latency of a write | 0.78 s | 1.29 s |

The other two runs were invalid, with outages of 8.1 and 3.4 s. All three had longer gaps after the last fault, in a period that includes the PoPs' reconnection to the controller.
Each follower then sends every PoP the partition's revisions, beside the leader. `TestFollowerLeavesTheBacklogOfAPartitionToTheLeader` shows that and is expected to fail, but its share of the gaps is not measured.
The further epochs come from site moves, each of which now publishes its reservations. No test of `make test` is large enough to show the overload itself.
