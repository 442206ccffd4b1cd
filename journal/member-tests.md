# Testing members from outside

The tests in `internal/lab/virtual/members_test.go` were written from the requirements, by a model that had not written the
members' code. They see only packets: a site's home member is the one that carries its 700-byte packets.

## Faults found

**A rolling restart lost two trading packets, both copies of each.** A drained member's links are idle, so a remote PoP
probed it every 16 s and missed its restart. When the drain ended, that PoP still had the member's old weight and session, and used
them until a notice arrived 120 to 160 ms later. Now the end of a drain starts a check, and the member gets traffic once it has answered.

Waiting for the next status without starting a check passed in virtual time and failed with real processes: a drain of the other member
followed at once, and after that member stopped, 11 of 20 pings were lost. Presumably an idle sender had not yet heard from the first one.

**Calls stopped for 2.3 s without any fault, in three runs of six.** The test had no direct path between two PoPs, in order to force
transit. The loss began about 24 s after the start whichever fault the test injected, and the egress counted `unknown_session`. A node
discarded a session other than its own current one after 15 s without a datagram. Payloads that arrive through other PoPs
do not count as datagrams, and undesignated members probed every 16 s. Recording each payload would add a shared write to the
packet path, so sessions between PoPs are now kept for 80 s. No such loss has appeared since.

**A member that had lost a provider kept its sites.** Its siblings still answered on that provider's address, over the LAN. The test has passed
since local links stopped sharing evidence with the others.

**A member's restart counted as its PoP's first failure.** In one chaos schedule, a member restarted, and 23 s later all paths of its PoP failed
for 11 s. Five seconds after the repair, calls were still at a stretch of up to 5.3. Without the restart the schedule passed. The link to one member stands for the
PoP, and it had the hold-down of a repeated failure. A link now forgets its failures while its member works and is not eligible.

**Members seemed to slow the recovery from loss.** After 1 s of 10% loss on a provider, the last path of three observed PoPs was reported as healthy after 4.0 s with single members,
and after 6.5 s when 3 of 11 PoPs had two. The guess was that the further links share the budget for retests. It was wrong: in 14 runs each, calls returned after a median of 2.7 s with two members and 3.3 s with one.

Only the path that had proved the loss could end its port's prior. If that was an inbound path, nothing retested it, and all other paths waited 3 s for the prior to expire.
Each prior now also takes the first lossy path of its own direction that has a gap. In 60 runs with two members, the median went from 2.1 to 1.3 s, and the maximum from 5.3 to 2.7 s.
On 150 new seeds they were 1.0 and 3.4 s. In five other kinds of loss with 20 runs each, the median time to leave changed by under 0.2 s either way, and tests under lasting loss took up to 13% more datagrams.

## Figures

Longest voice gap in milliseconds, to the sites of `iad` from each other PoP, over two seeds in virtual time without load:

| What stops | lhr | sin | sjc | fra | nrt |
| --- | --- | --- | --- | --- | --- |
| One of three members | 140 | No flow on it | 180 | 160 | 200 |
| All three | 189 | 290 | 180 | 209 | 209 |
| The only member | 249 | 290 | 180 | 217 | 209 |

In the five-PoP tests, calls from `sin` lose 300 to 320 ms when their member stops. The ingress seals each packet for one member, so
it must learn of the failure, and its next packet must arrive: a round trip of about 230 ms, plus detection. A gap under 250 ms at that
distance would need members that can open each other's payloads.

Idle datagrams per second between 120 PoPs (`TestScale -pops 120 -calls 0 -members N`):

| Members | Probe interval of undesignated links | Datagrams | Ratio | Reports |
| --- | --- | --- | --- | --- |
| 1 | | 130,673 | | 9.8 Mbit/s |
| 2 | 16 s | 176,393 | 1.35 | 9.9 Mbit/s |
| 2 | 25 s | 168,724 | 1.29 | 9.9 Mbit/s |
| 1, with slower idle heartbeats | | 118,132 | | 9.8 Mbit/s |
| 2, also without scheduled size probes on those links | 25 s | 138,904 | 1.18 | 10.0 Mbit/s |

Three more links per pair at 1/32 of the rate suggest 1.09. But a slow probe needs an acknowledgement of its own, and each member sends
about 80 requests for a fast acknowledgement a second whatever its role. In bytes the ratio is 1.46. A CPU profile of the first two runs has 2.8 and 2.3 s in the solver's parallel passes.

Slower heartbeats had raised the ratio to 1.32. A count by record type showed that size probes, each with a second probe and an acknowledgement, were about a third of an idle
link's datagrams. The designated members test the same paths. The last two rows have a ratio of 1.23 in bytes.
