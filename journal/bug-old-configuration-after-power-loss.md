# A PoP forwarded on an old configuration after a power loss or a suspension

**Found by** a model review of the documented limits, and reproduced in package tests. It is partly fixed.

**Symptom.** A power loss up to 2 s after an update returned an isolated PoP to the previous configuration. A PoP whose host resumed from a suspension handled site
packets before it had caught up.

**Cause.** Syncs were limited to one every 2 s. The lease for site packets ran on the monotonic clock, which a suspension stops.

**Fix.** Each update is synced as soon as it is written. A suspension of over 1 s, by `CLOCK_BOOTTIME`, ends the lease. The first fix used the wall clock, and
[dropped packets at its corrections](bug-clock-step-drops-packets.md).

**Still open.** A power loss during the sync, or after the disk has hung, loses the update. Syncing before applying would let a slow disk delay every revocation. Refusing the stored
configuration after each unclean stop would end restarts without a controller. Both break a promise in a more common case. A pause that stops both clocks
cannot be seen on the host.

Waiting a bounded time for the sync would gain nothing either. The PoP would then lose power before it applies the update, and restart with the same
disk and the same old configuration. What remains is the limit of every isolated PoP: it cannot hear of a change.

A second model checked this. Until a sync ends, the disk may be the same as if the update had never arrived, and that PoP must forward on its stored configuration. So the
only alternative is never to apply an update before its sync ends, and a hung disk would then block revocations without limit.

**Failed attempt.** The agent applied an update only after a successful write and sync. A PoP with a failing disk then got no updates, and `TestFailingDiskDelaysNoUpdate` failed.

**Cost.** Two syncs per update, in the background.

**Tests.** `TestUpdateIsSyncedWithoutDelay`, `TestSuspensionThatStopsTheMonotonicClockClosesGate`, and for the open part
`TestPowerLossDuringASyncRevivesNoOlderConfiguration`.
