# An impaired member was no fault

**Found by** an independent model tester of the operator's tools. The status was `healthy` while a member was cut off, lacked a port or did
not report. A member's loss was blamed on its sites' uplinks.

**Cause.** Only a member that was both silent and unreachable had a fault, and the sites of one member were never compared.

**Fix.** Beside an active sibling, 12 s as a standby and 5 s without a report are faults. So is loss at over two thirds of a member's
sending sites, at least two, while a sibling's are mostly clean.

**Cost.** Two lossy sites that are alone on one member are taken for that member's fault.

**Test.** `TestAMemberThatStaysInactiveIsAFault` and `TestTheLossOfOneMemberIsNotThatOfItsSites`.
