# A line that dropped DSCP 46 lost all calls unnoticed

- **Found by:** an independent model tester of field conditions.
- **Symptom:** calls lost every packet while the edge showed no loss.
- **Cause:** probes are unmarked, and a sequence space that loses every datagram shows no gap.
- **Fix:** while it sends expedited packets, a node tests the mark. It sends them unmarked once only unmarked requests are answered.
- **Rejected:** unmarked datagrams among the marked ones, to reveal gaps. A line that honors the mark would reorder them, which looks like
  loss.
- **Cost:** two small datagrams a second in each direction of a link with calls. A 0.2.0 peer counts the requests as `wrong_role`.
- **Test:** `TestCallsCrossALineThatDropsTheirMark`.
