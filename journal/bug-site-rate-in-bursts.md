# Bursts exceeded a site's rate at a PoP of two members

**Found by** an independent model tester of traffic engineering.

**Symptom.** Trading in bursts of 300 packets of 1,250 bytes, ten a second, got 6.0 to 6.1 Mbit/s of `upload_mbps: 5`, and 6.0 of `download_mbps: 5`. At a PoP of one member it got 5.0.

**Cause.** A second copy passed if its own bucket had room and the [replica](bug-site-rates-with-members.md) of the first copies' bucket was not full. The own bucket emptied while the replica refused
second copies. Whenever the replica then lagged by a burst, the member admitted a whole burst allowance that its sibling had refused.

**Fix.** For 5 s after a rate has refused a second copy, the bucket of second copies is at least as full as the replica. The same load then got 5.05 Mbit/s of 5.

**Rejected.** Doing so at all times counts a packet twice whenever the replica is ahead, so that bursts within the rate would lose second copies.

**Cost.** For those 5 s, a burst that takes over half of the allowance can lose second copies although it is within the rate.

**Limit.** A lag can still admit one allowance, at most 200 ms of the rate, in a burst that follows 5 s without a refused second copy.

**Tests.** `TestMembersShareAContractedRateInBursts` got 2.2 and 2.5 Mbit/s of 2 without the fix. `TestBurstsWithinAContractedRateKeepTheirSecondCopies` bounds the cost.
