# An ingress kept returning to an egress member that its transit could not reach

- **Found by:** an independent model tester that checked a record of packets.
- **Symptom:** with a one-way cut from a transit PoP to one egress member, that member's sites lost 36 to 67% until the repair.
- **Cause:** the transit's notice held only until the member's next status, which reached the ingress directly, up to 8 times a second.
- **Fix:** a transit names the members that it does not reach, for as long as packets for any member pass it. The ingress prefers the others for 10 s.
- **Rejected:** a timer alone, which would lose packets each time that it ends.
- **Cost:** a notice every 2 s per ingress while a member is down. The ingress avoids the member on all its routes. Two transits that lack different members of a PoP of two still cause loss.
- **Test:** `TestIngressAvoidsAnEgressMemberThatItsTransitCannotReach`.
- **Failed attempt:** avoiding every named member kept a restarted one idle for 10 s after its warm-up. Only one that works for the ingress is avoided.
