# An election lost up to half of a site's unreachable time

**Found by** an independent model tester of the operator's tools.

**Symptom.** A site was down for 129 s, and the leader restarted once. The closed incident said 77 s.

**Cause.** The count is stored only at powers of two, and the next leader continued from the stored value.

**Fix.** A record has its observation time and the sites that were still down then. The next leader adds the time since. A change of that set rewrites the record.

**A regression.** An independent model tester of that fix stopped the controller for 60 s, and a site's outage of 16 s became 74 s. The added time is now at most the stored count, at whose doubling
a leader would have written again. Within that bound, a recovery without a leader counts until the next one, like that of any fault.

**Rejected.** Storing the count regularly would fill the history during a long outage.

**Limit.** A site that recovered within the write delay before the election, while its incident continued, counts as down until the election. Its end time has the same error.

**Cost.** Up to 5 bytes per unreachable site in an open incident. Version 0.2.0 ignores both fields.

**Tests.** `TestElectionsKeepTheUnreachableTimeOfEachSite` and `TestLongControllerOutageIsNoUnreachableTime`. `TestRecoveryWithoutALeaderEndsTheUnreachableTime` shows the remaining error, and is expected to fail.
