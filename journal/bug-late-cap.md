# A flood's cap waited 10 s for an epoch

- **Found by:** the control of an independent model tester's script for marked floods, which failed in 3 of 11 runs. The model that maintains the data plane traced it.
- **Symptom:** beside 40 Mbit/s of transfers marked as voice on a port of 10 Mbit/s, another tenant's bulk lost 85% until 11 s after their start.
- **Cause:** a change got an epoch at once only if a planned rate exceeded the limit of the other table. The first report had a part of the flood, so its route was planned at 4.2 Mbit/s with a
  limit of 8.1. The later cap of 5.2 was within both limits, and waited for the refresh. Without a cap, the ingress demotes the excess instead of dropping it, and that competes with all bulk. 0.2.0 has the same rule.
- **Fix:** a latency demand that becomes capped gets an epoch at once.
- **Cost:** one more epoch at the start of such an overload. A cap that the traffic no longer reaches still ends with the next epoch.
- **Tests:** `TestGrowingFloodOnOneRouteIsCappedAtOnce`, in which 0.4 of 2 Mbit/s of bulk arrived, and `TestOnlyChangesThatAffectTrafficNeedAnEpochAtOnce`.
