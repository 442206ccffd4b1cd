# Every command waited for a dead first replica

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** a new client waited 3 s for each address of a replica whose host was down: 12 s with four providers.
- **Cause:** addresses were tried one after another.
- **Fix:** after 500 ms the client connects to all others, and continues with the first in order that accepts within another 500 ms.
- **Failed attempt:** taking the fastest. An independent model tester showed that a near replica without a majority then hid the working ones.
- **Cost:** such a race opens and closes one TCP connection to each address.
- **Test:** `TestAddressesOfADeadReplicaCostOneDelay`, `TestNearerRefusingReplicaHidesNoWorkingOne`.
