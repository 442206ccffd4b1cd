# A site stayed on a provider with 4% loss for over 5 s

**Fixed, with a statistical remainder.** Found by an intermittent failure of `TestFurtherFaultsOfALastPoPThatWorksOneWay/it_only_sends/loss`, in 5 of 90 runs.

**Symptom.** Five seconds after provider `a` began to lose 4%, an edge still used it, and lost a packet of a sparse flow.

**Cause.** Nothing tests an access path, and it changed provider only when its own datagrams had raised the log odds of loss above −2.
Five gaps in 3.4 s, three of them within 0.6 s, left the odds at −2.3, because the filter took them for background loss. The gaps of the
reverse direction did not count. The commit that billed each byte once was suspected, but no usage message is involved.

**Fix.** An access path is also avoided at a second gap within 8 s, if that gap leaves the odds of its direction above −5. One of the two gaps may be inbound.
Lasting background loss stays under −5.

**Failed attempt.** Counting only outbound gaps cured that seed (0 of 120 runs), but not the scenario: 3 of 100 other seeds failed, against 2 of 100 before.
Their links carry too few datagrams for two gaps in one direction within 5 s.

**Remainder.** With both directions, 1 of 300 other seeds fails. It was not analysed. A slow link may show no outbound gap at all in 5 s; only probes would find that loss.

**Cost.** The onset of loss under 1% can move a site to another provider.

**Test.** `TestAccessLinkChangesProviderAtARepeatedGap`.
