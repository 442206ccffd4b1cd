# Open: a site stays on a member with lossy access links

- **Found by:** an independent model tester that checked a record of packets.
- **Symptom:** the links between one member and the edges lose 10%. A site with only that PoP loses 10% of its `default` and bulk packets in both
  directions, beside a clean member. Calls lose 0.1%, thanks to repair copies.
- **Cause:** an edge grades a lossy member as healthy, and a member passes packets to a sibling only when its own link is down.
- **Not built:** moving on loss alone. The far more common loss of the site's own line would then move calls to an idle link, which has no repair copies
  yet. A fix must first test the other member's link, as `Link.SuspectPaths` does between PoPs.
- **Test:** `TestSiteLeavesAMemberWithLossyAccessLinks`, as an expected failure.
