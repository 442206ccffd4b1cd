# One packet reached two sites

- **Found by:** the model that wrote the black-box check, in a scenario with stalls and moving prefixes (7 to 41 packets a run). The
  guarantees then listed it as a condition, and the lab's checker ignored it.
- **Symptom:** the old and the new owner of a prefix, or an owner and its backup site, each got one copy of a packet. In a split between
  the source's PoPs, the first packet of every flow did.
- **Cause:** an edge sends the copies of a hedged or two-copy packet to two ingress machines, and each chose the destination site alone.
- **Fix:** the edge names the destination in the tag of such a packet, and a machine that would choose another site drops its copy. The
  default pin, 0, means the lasting owner. The machine with copy 0 hints another pin while it uses a backup site, and for 5 s after it has
  moved the prefix. The lab's checker now counts a second delivery to any site.

| Rejected | Flaw |
| --- | --- |
| Drop such packets for some seconds after a move | Behind a PoP with members, that is all trading. It does nothing for backup sites. |
| Forward only copy 0 to a backup site | Copy 1 can still reach the owner. |
| Pin every flow | A running call would keep an outdated pin until its next hedge, when no PoP can correct it. |
| Let either machine hint the pin | Tried. In a split, the packets then alternated between the two sites. |

- **Cost:** a change of the destination site drops such packets for one round trip to the PoP. While a backup site is in use, so does a
  hedge for an address that has had no expedited packet for a minute.
- **Limits:** the source's edge and PoPs must run 0.3.0. Pin 0 relies on both machines having a move within 5 s of each other, and on neither restarting
  between the two.
- **Tests:** `TestNoPacketReachesBothOwnersOfAMovedPrefix`, `TestNoPacketReachesBothAnOwnerAndItsBackupSite`,
  `TestCopiesThroughTwoMembersFollowABackupSite`, `TestASecondDeliveryToAnySiteIsADuplicate`.

## Regressions

An independent model tester found that behind a PoP with members, the first trading packet to each address of a backup site was lost, and again
after the owner's return. The edge learned a pin only from a dropped packet. In a tenant with backup sites, it now uses a second member only for
an address that the PoP has confirmed: within 2 s if the address has a backup, and otherwise within an hour. Other packets take two providers
to one member, so they are lost if that member dies just then (`TestSparseTwoCopyFlowsLoseNothingLongAfterABackupSiteChanged`).

An independent model tester found that removing a summary prefix cost every trading flow to a nested site a round trip of packets. The PoP
demanded a pin under any reassigned prefix. It now ignores those that are shorter than the address's longest match, and records a new prefix
within a reassigned one instead (`TestChangeOfASummaryPrefixCostsNestedSitesNoPacket`, `TestNoPacketReachesBothAFormerSummaryAndANewPrefix`).
