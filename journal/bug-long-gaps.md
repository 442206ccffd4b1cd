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

None of those has failed in virtual time, so their causes stay unknown.

**Sweeps.** Single rounds of faults, mostly at two of 4 to 7 PoPs, ran in virtual time without bulk and with the lab's checker.
Of 493 rounds with 3 or 4 faults, none had a gap. Three lost 1.4 to 1.6% of their few `default` packets under a lossy provider.
Of 2,000 rounds with 4 to 6 faults other than loss, eight broke `recovery`, and each of those has a one-way fault. Four broke `latency_stretch`, and were not traced.

| Faults | Gap | Cause |
| --- | --- | --- |
| A site only sends, and a provider fails | Until a fault ends | [Two failed attempts](bug-site-that-only-sends.md) |
| A site only sends, and both its PoPs restart or die (two rounds) | The same | A handshake needs both directions. |
| A site only sends, its provider fails and one PoP restarts | The same | The copy on the other provider goes to the PoP without a session. |
| A site only sends, and its member and its other PoP fail | The same | The edge leaves a member only for one that answers. |
| A PoP without a controller only sends, and the destination's access link fails | The same | By reading, no notice can reach the ingress. |
| A site's last PoP only receives, beyond a cable cut, and the ingress has no controller | The same | By reading, the copies of last resort take only the direct path. |
| A site's primary PoP only sends, its other PoP restarts, and two members of the ingress are down | 3.1 s | The ingress sends nothing that reaches the restarted PoP. Why is unknown. |

The third row needs the copies that failed for the first. For the fourth, a further copy to a second member was tried in virtual time. The gap remained, and an upload at 41% of a line that only sent lost 10 to 20% instead of nothing.
The second has [no fix](bug-one-way-backbone.md) that keeps the protection against replay. No fix was tried for the last three.

**Tests.** `TestSiteThatOnlySendsSurvivesRestartsOfBothItsPoPs` and `TestFlowsSurviveFurtherFaultsDuringAOneWayFault` are expected to fail.
