# A call lost a packet when all members of a PoP returned

- **Found by:** the model that ran the black-box check on a PoP of four members. Virtual time repeated what an earlier fix had left.
- **Symptom:** a call that returned through a transit PoP lost its first packet, in 2 of 48 seeds.
- **Cause:** one member's relayed answer confirmed the route while all direct links were still down. The ingress then sealed the packet for
  another member, with the session of that member's previous run. That session was old, so the ingress saw no restart and doubted nothing.
- **Fix:** while the link to a member is down, the restart of any sibling counts as its own. The member must then answer a probe of the site.
- **Cost:** a member without a direct path gets no traffic for a round trip after a sibling restarts.
- **Test:** `TestReturnOfAllMembersAfterOneHasConfirmedATransitRoute`. It failed in 4 of 12 runs without the fix. With it, 48 runs of 31 seeds
  lost nothing. Real hosts were not measured again.
