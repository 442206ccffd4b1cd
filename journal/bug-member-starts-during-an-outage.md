# A member that started during a provider outage took all traffic of its PoP

- **Found by:** small random scenario 5.
- **Symptom:** all other members became standbys, and a drain of the new member never ended. A member that started with a failed port became active.
- **Cause:** a port is down only after a path on it has failed. One that had never worked counted as working, so the new member had the most.
- **Fix:** a port counts only if it has delivered within a minute. The estimate of spare capacity for a spill had the same mistake.
- **Cost:** until a member of 0.2.0 is upgraded, its start during an outage has the old effect.
- **Tests:** `TestMemberThatStartsDuringAProviderOutageGetsOnlyItsShare` and `TestMemberThatStartsWithAFailedPortStaysAStandby`.
