# Gaps and stretch after overlapping faults or on overloaded hosts

**Open.** Found by the lab's checker.

**Symptom.** [Overloaded hosts](bug-slow-hosts.md) have caused gaps of 4 to 16 s. In a few [random scenarios](local-knowledge.md#what-remains) on real processes, a flow stopped for
3 to 7 s, or a call exceeded its stretch. So did a call on a small, fast path in a lab that nearly filled its cores.
[Two kills of a PoP](bug-two-kills-of-a-pop.md) are fixed. [An overloaded line](bug-overloaded-line.md) has its own entry.

**Attempt.** The failing round of each seed was played alone in virtual time, once, with `-scenario-bulk` and with the rate limit that was tried for an overloaded line.

| Seed | Round | Result |
| --- | --- | --- |
| 9107 | A pause, a revocation and a cable cut | Passed. The cause is unknown. |
| 9113 | Lines of 2 Mbit/s, a kill and a small MTU | Passed. The overloaded line may have been the cause. |
| 9117 | Two kills, and a PoP that only sends | Passed |
| 9136, 9569, 8163, 8340 | Not recorded | Not replayed. A whole seed takes over 5 minutes of one busy core. |

**Test.** None shows these cases, because none has failed in virtual time.
