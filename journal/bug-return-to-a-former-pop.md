# A site lost packets when it returned to a PoP after 40 s

- **Found by:** the author of [an earlier fix](independent-check.md), as its remaining case. A sweep of the time of the return showed it.
- **Symptom:** about 57 packets of three calls were lost, for returns in a window of at least 0.2 s.
- **Cause:** the PoP heard the edge after the move, and so trusted the session. The edge then discarded it on a timer, before it had fetched the assignment.
- **Fix:** the edge discards the session when that PoP's answer announces no new assignment, from 32 s after the move. The timer remains for a PoP that does not answer.
- **Cost:** former PoPs are kept for 32 to 40 s instead of 40. Other PoPs deliver through them for 20 s.
- **Test:** `TestReturnToFormerPoPsAsTheirSessionsEndLosesNothing`. A sweep of 72 times lost nothing.
