# Two-copy classes lost packets in a second failure

**Found in** the work on [hedging](hedging.md). The manual had listed it as a condition of the promise.

**Symptom.** Without a controller, provider `a` failed, and `b` 2.6 s later. `trading` lost up to 12 packets of a flow in the second outage.

**Cause.** A hop replaced a failed provider with its best one, which the other copy often used. Transit sees only one copy's list.

**Fix.** The ingress names a substitute in the unused provider field of the first segment. A PoP of 0.2.0 ignores it.

Providers that flapped in turn still cost 67 packets, for two reasons. A provider in its hold-down was no substitute, so both copies took the last healthy one. And once a link's
providers were all held down, a hedge on any provider replaced the planned second copy. A substitute may now be held down, and such a hedge is a third copy.

**Rejected.** Sending the copy on two providers needs no field, but adds load that nobody has planned.

**Cost.** Until the next epoch, the substitute may be slower than the best provider. A two-copy class sends three copies while both of its routes are held down.

**Open.** The copies share a provider if the other copy's route uses all that are left, or if both take backups. A hedge still replaces the second copy if the copies end at different machines,
because a third one would make an edge in quarantine drop the packet. Sending that third copy anyway was tried, and the case with members still lost 4 packets instead of 13.

**Test.** `TestTwoCopiesLoseNothingInASecondProviderOutage`, for all 12 pairs of providers, and `TestTwoCopiesLoseNothingWhileProvidersFlap`, whose case with members is expected to fail.
