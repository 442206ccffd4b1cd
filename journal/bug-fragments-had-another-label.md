# Fragments did not belong to their flow

- **Found by:** an independent model tester of the clients.
- **Symptoms:** a flow in which every tenth datagram was fragmented took two uplinks, and 40% of it was reordered. A fragmented `trading`
  flow had one copy beside another fragmented flow of the same hosts, and lost 7 to 12 datagrams when a provider failed.
- **Cause:** a fragment's flow label omitted protocol and ports. Uplinks, routes and flow hints all follow the label.
- **Fix:** a first fragment has the label of its flow, and a `FragmentCache` gives it to the later ones. For fragments, a PoP also sends a hint
  with the previous label and an edge falls back to it, so that either works with version 0.2.0.
- **Limit:** a fragment that overtakes the first has no ports, and keeps the label of its addresses.
  `TestFragmentThatOvertakesTheFirstHasTheLabelOfItsFlow` is expected to fail.
  In the queue of a line, all fragments keep that label. With two labels it dropped only the later ones, and an overload of 45% lost 59% of the datagrams.
- **Cost:** a map access per fragment at the edge and at the selection of an uplink.
- **Tests:** `TestFragmentsOfADatagramAreOneFlowOfTheLineQueue`, `TestFragmentsTakeTheUplinkOfTheirFlow`, `TestFragmentedFlowKeepsTwoCopiesBesideAnotherFragmentedFlow`.
