# Holding 85% after an unannounced cut

[Another design](queue-fit.md) has replaced this one.

## Problem

`overload` and `failures` sometimes broke the limit in the sixth second after a port cut. That looked like slow
convergence. A sweep in virtual time showed much more: 30 of 72 cases were over 85% while stable, and 23 still in
the tenth second. It crosses a path, an inbound and an outbound port with cuts to 10% up to 97.5%, and draws 1 to 11
peers, 12 to 40 Mbit/s, the delay and the time of the cut.

A trace of a real run, which failed at 96.8%, showed why. At 12 Mbit/s one packet takes 0.9 ms, so the noise
threshold of a test was about 5 ms, and a cut to 94% utilization adds 7 ms. Three tests in a row had to exceed it.
One test's rate also varied by 6%, and a single high one ended a correct measurement.

Bulk backed off only after a cut was both detected and attributed, and false detections had to be rare, because they
move calls. No threshold serves both needs.

## Design

The burden of proof is now reversed. In a FIFO queue, everything that arrives after a datagram has crossed the link
since the earliest time at which that datagram could have arrived. That gives a lower bound of the capacity which
delay can only lower. A link whose tests do not cover its load is tested harder, and then limited to the bound.
Noise then costs a little bulk, locally, and moves no call. The estimate for the controller remains, and tests
lower it only while the bound is limiting.

| Version, cumulative | Cases over 85% while stable |
| --- | --- |
| Before | 30 of 72 |
| The bound, padding counted in the limit, and inbound allowances that sum to the limit (built together) | 5 of 72 |
| Queues attributed only from adjacent datagrams of different peers; the estimate raised by the bound | 3 of 72, all on links under 2 Mbit/s |
| The same with smaller fixes, on new seeds | 2 of 72, both at 1.2 Mbit/s |
| Without a controller | 0 of 48 |
| A PoP restarts during the cut | 7 of 48 |
| The same; a link that becomes busy overshoots at once, and is limited before its load reaches the bound | 1 of 48: 85.4% at 1.2 Mbit/s |

A restart was hard because the load returns over 3 to 5 s, so a rule that reacts to an excess starts too late.
Storing the estimates was not built: it fails with a lost disk, and for a cut during the restart.

## What went wrong

- **The bound cost up to 5% on small links.** Its first datagram's own transmission was counted as idle time. For an
  outbound port, the padding of the wrong witness path was subtracted, and late results were judged against an empty log.
- **A receiver withheld results that showed a queue at its own port.** The sender then blamed its port, which fell to 70%.
- **The bound is never under the sustained load,** and just after a cut that stale floor raised a path's estimate
  again. Its tests then held a 1.6 Mbit/s port at 100%. The estimate now rises to at most the test's own rate.
- **Overshooting under 30 ms of jitter looked like an overload:** 17 of 60 seeds had a false cut in a minute. A higher
  noise threshold left 17. Ignoring overloads at over 90% of the capacity left 1.
- **Two tests instead of three for the estimate** raised false cuts at 10 ms of jitter from 1 to 15 of 60, and was reverted.
- **Planning to 80%** left links at 79 to 79.8% in some seconds, under the target. 80.5% is kept.
- **Halving all four ports of a PoP starved slow bulk flows** for up to 3.3 s (2.8 s before this work). Random drop
  thresholds of two packets did not end that. Allowances froze the old division while the controller planned a new
  one. Spare capacity now goes to the paths that use their allowance. With that, the longest gap of six virtual runs was
  1.8 to 2.9 s, and 1.2 to 2.2 s once each flow also had priority for an occasional packet.

## A false bound stopped all bulk

On 97 machines, five PoPs could send only to each other for 8 s. Two bulk flows from their sites recovered in under a
second, and 5.0 s after the cut delivered nothing for 3.25 s, until about the time of the repair. Calls were unaffected.

The first guesses were a 5 s timer in failover that ends the diversion, and the solver's limits. Both times were
coincidences: in virtual time, bulk survives 12 s of the same fault with one gap of 1.03 s. The standby PoP had counted 634
`utilization_limit` drops, which is what these two flows and one of its own lost in those seconds. It had also counted
receive overflows, and the outage lasted one `limitLifetime` (3.27 s). No metric records the bound, so the rest is inferred:
delay during load tests put the bound near the load, and the limit under the calls alone. The guard's backlog then stays
above the threshold of packets with priority too, and the controller is not told of a bound.

The reproduction has 8 Mbit/s of calls on a 1 Gbit/s port, and adds 30 and 50 ms of delay in turn during nine load tests.

| Option | Longest gap of bulk, six seeds |
| --- | --- |
| Before | Outbound port 6.6 to 6.8 s, inbound 6.9 to 7.1 s: until the test ended |
| Packets with priority pass a limit that only the bound calls for, up to 1% of the estimate (kept) | 0.85 to 1.11 s |
| They pass every limit | Not built: it puts bulk on a link that is known to be over 85% |
| No limit from a bound under the load of the latency classes | Not built: after a real cut, all bulk would stay until three tests agree |

The flows still lose about 93% as many packets: the change ends the outage, not the false limit. With 30 ms in every
test, three tests agreed and set the estimate to 6.9 Mbit/s. That cannot be told from a real cut, and on the only
provider of the reproduction, bulk stopped for the remaining 4.8 to 5.6 s.
- **Tests of several senders added up at one port** and overflowed its queue. Calls beside another tenant's flood lost
  packets in 9 of 12 virtual runs, and in none once padding respected the receiver's port.
- **A retest's own padding took a link from 84.4 to 85.1%.** A test must now prove 84.1%: 0 of 48 cuts near that edge failed.
- **The plan ended at 80.8%.** At 80.5%, a second without a test fell to 79.8% in 3 of 24 runs of one case.
- **Priority for a packet every 0.6 s instead of 1 s,** with a larger table, cut the longest gap of flooding flows from up
  to 2.0 s to 1.4 s.

## Jitter as a false overload

With 20 or 40 ms of jitter and only calls, each 22 s run lowered 47 to 72 estimates, mostly to about 0.5 Mbit/s. All came from
the overload detector, and no figure of a single period separated them from real ones. Without loss, an overload now
needs a link without a recent spike of delay, 1 Mbit/s, and a smooth rise. Ten such runs then lowered none.
A flag for jittery paths that let the plain rate raise an estimate broke the limit in 2 of 6 cuts at 20 ms. The rate
now does so only after a test without growth: 1 of 24 cuts at 10 and 20 ms broke it, but recovery is slow.

Two rises restored the declared capacity of a port whose estimate had collapsed, for a second at 317%. The estimate now
first returns to the highest value of that cut, which left 97%. Limiting every reduced port to its bound cost 2 to 4 points,
and was reverted.

## Result

The last version kept the limit in 48 of 48 new cuts and 24 of 24 restarts in virtual time; 38 of the 48 were under 85%
from the third second on. An earlier one did so in 12 of 12 port cuts with 29 peers. Real runs, on three cores each and over
several versions, with new seeds:

| Scenario | Runs | Over 85% | Other broken promises |
| --- | --- | --- | --- |
| `overload` | 10 | 3: 85.0% beside other work; 85.6 and 87.1% for a second, on the port cut to 6 Mbit/s | Stretch for a second in 3; a bulk outage of 3.05 s; the run beside other work lost calls |
| `failures` | 4 | 0 | 1, at the same moment as that run |
| `herding`, `brownout`, `cable-cut` | 3, 2, 2 | 0 | 0 |
| All ports halved three times | 4 | 0 (100% before) | Bulk outages of 3.2 to 4.2 s in 3, all with one seed |

The causes of the remaining cases are not established. An overload can be measured up to 13% high, which may explain
the 87.1%. Calls count against a path's allowance and can use all of it, which may explain the outages.

## A tiny allowance left a debt

The outages of 3 to 4 s after all four ports were halved remained. A bucket holds its backlog as time, and three bursts at an
allowance of 8 kbit/s are 9 s, which outlasted the next, larger allowance. The backlog is now cut to fit each new rate. Three runs then
had longest outages of 1.9, 2.1 and 2.6 s, against 3.2 to 3.3 s in three before.

## The plan forgot the loss probes

Ports that had *not* been cut still reached 85.0 to 85.5% in `overload`. We suspected an epoch that moved bulk from a long path to a
short one, but the log showed no epoch in that second. Each path with a call carries about 100 kbit/s of loss probes, nearly 1% of such a
port, and the solver did not count them. The same nine seeds on the PlanetLab delays, one run each:

| Version, cumulative | Runs over 85% | Fullest link |
| --- | --- | --- |
| Before | 2 | 84.0 to 85.3% |
| The guard leaves 120 kbit/s more of a declared capacity | 1 | 83.6 to 85.5% |
| The solver reserves the probes | 0 | 83.2 to 84.2% |

## An undrain after a restart

In two of five contention runs, undraining a restarted PoP lost 26 and 248 voice packets, on the unannounced small path that leaves it.
A restart forgets the estimate, and the receiver asks for a new burst only if a test queued in the last four periods; in a run without loss that
was 3.6 s ago. Counting from the last test instead still lost packets in three of four runs, so that is not the only cause, and it was not kept.
Asking for the burst whenever a test had ever queued lost packets in one of four: there the restart was followed by no new estimate.
One burst is too little. The receiver or the controller should give the old estimate back instead.
