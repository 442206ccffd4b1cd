# `status --wait` and `pop undrain` succeeded with a dead member or port

**Found by** an independent model tester of monitoring, who saw `status --wait` return with a port down. Reading found the rest.

**Symptom.** Both commands succeeded with a port down, and for 2 s after a member or PoP had died. The undrain of a PoP ignored its members.
A port that worked in one direction was up, and `vasterline_pop_port_down` was 0.

**Cause.** The commands did not look at ports, and took a report from before their start. A port's state came from its outbound paths alone.

**Fix.** Both commands use one list of unready parts. Each PoP and member must report 0.9 s after the first report that the command has seen.
Ports must work in both directions, in the status and in the metric.

**Cost.** Each wait takes about 1 s longer. It does not finish while a port is down, unless that port is drained. With two PoPs, the metric blames both ends.

**Tests.** `TestWaitsNeedNewReportsOfEveryMemberAndPort` and `TestPortWithAOneWayOutageIsDown`.
