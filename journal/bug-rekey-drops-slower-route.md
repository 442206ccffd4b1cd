# A rekey dropped the packets of the slower route

- **Found by:** an independent model tester of forwarding.
- **Symptom:** hundreds of packets counted as `replayed` at each rekey.
- **Cause:** a new replay window began with the first counter that arrived, which the faster route delivered.
- **Fix:** the window covers every counter from 0, up to its limit.
- **Cost:** none, since the first counter is small.
- **Test:** `TestWindowAcceptsCountersThatTheFirstOneOvertook`.
