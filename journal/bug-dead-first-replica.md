# Every command waited for a dead first replica

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** a new client waited 3 s for each address of a replica whose host was down: 12 s with four providers.
- **Cause:** addresses were tried one after another.
- **Fix:** after 500 ms the client connects to all others, and continues with the first in order that accepts within another 500 ms.
- **Failed attempt:** taking the fastest. An independent model tester showed that a near replica without a majority then hid the working ones.
- **Cost:** such a race opens and closes one TCP connection to each address.
- **Test:** `TestAddressesOfADeadReplicaCostOneDelay`, `TestNearerRefusingReplicaHidesNoWorkingOne`.

## A connected host that goes silent

- **Found by:** an independent model tester of the clients.
- **Symptom:** a write took over 4 s after the leader's host lost power, although the cluster had a new leader within 1 s.
- **Cause:** such a host resets no connection, so the client waited for its attempt's timeout.
- **Fix:** every 0.8 s without a response, the client dials its address again. If that gets no answer in 500 ms and another address does, it repeats the call there.
- **Cost:** one TCP connection per 0.8 s of a slow call. The interval doubles with the timeout, so that a large request on a full link completes.
- **Test:** `TestCallLeavesAConnectedHostThatGoesSilent`.

## A slow uplink looked like a silent host

- **Found by:** an independent model tester of that fix, which caused it.
- **Symptom:** a batch that takes 3.6 s on an uplink of 1 Mbit/s with a queue of 1 s took 7.1 s.
- **Cause:** the probe timed out behind the request's own bytes, and the later dials to other replicas passed the drained queue.
- **Fix:** the probe continues during those dials, and its answer cancels them.
- **Test:** `TestQueueOnTheClientsLinkAbandonsNoHost`.
