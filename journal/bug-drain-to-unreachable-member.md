# A member's drain lost packets if the site did not reach the next member

An independent model tester of the operator tools found 0.1 to 0.5 s of loss, with the same cause as [between PoPs](bug-drain-to-unreachable-secondary.md).

An ingress keeps one grade per site and PoP, so it cannot ask the next member. A member now probes an edge whose own probe is 2 s overdue. It passes the packets for such an
edge, or for one without a session, to a sibling at once, without waiting for that sibling's reply. A link that fails less than about 10 s before the drain is still found only by the traffic.

Test: `TestDrainOfAMemberLosesNothingWhenTheSiteDoesNotReachTheOther`.
