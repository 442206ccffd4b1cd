# Later fragments ignored the rule of their datagram

**Found by** an independent model tester of tenant isolation. Of a bulk flow with datagrams of 8,000 bytes, 82% travelled as
`trading`. Later fragments of a denied datagram arrived.

**Cause.** A later fragment has no ports, and took the first class rule that might match.

**Fix.** The ingress keeps each site's first fragments for at least 1 s or 4,096 datagrams, and a later fragment takes their protocol and ports. After a miss, it is held for its
first fragment if a deny rule may match, and otherwise travels as `default` if its class depends on ports.

**Earlier attempt.** A cache per worker, without holding, still delivered a later fragment that overtook the first. Dropping after a miss would
lose allowed datagrams that are reordered, or whose entry another tenant has evicted. With holding, a direct-mapped cache per site lost 1 to 3% of interleaved
datagrams to collisions, as an independent model tester showed.

**Cost.** Up to 8,192 map entries per worker and per site that sends fragments, and up to 64 held packets per site. Under a policy with such a deny rule, a datagram
whose fragments enter at different PoPs is lost.

**Test.** `TestLaterFragmentTakesNoClassOfAnUnrelatedRule`, `TestLaterFragmentsFollowTheRuleOfTheirDatagram`, `TestInterleavedFragmentsPassADenyRuleForAnotherPort`.
