# A sparse call lost five packets on each link that dropped DSCP 46

- **Found by:** an independent model tester of the clients.
- **Symptom:** a `voice` flow of one packet a second lost 5 s at its start, and again after its PoP had failed.
- **Cause:** only a customer packet sent a [test of the mark](bug-line-drops-dscp.md), so the verdict took five packets. Each new link began with the mark.
- **Fix:** a link is unmarked until its first test passes, and the peer's timer repeats an unanswered test.
- **Cost:** the first round trip of expedited packets on a link is unmarked, or the first 1.1 s towards version 0.2.0, which answers no test.
  A link with calls is polled up to once more a second.
- **Tests:** `TestSparseCallsCrossNewLinksThatDropTheirMark`, `TestSparseCallsSurviveALineThatStartsToDropTheirMark`.
