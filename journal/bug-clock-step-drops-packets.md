# A forward step of a PoP's wall clock dropped packets

**Found by** an independent model tester of the core. No release has the bug.

**Symptom.** When a clock that was 2 s behind was corrected, its PoP dropped every class for about 0.1 s, and for 1.76 s without a controller.

**Cause.** The [detection of a suspension](bug-old-configuration-after-power-loss.md) took every forward step of the wall clock for one.

**Fix.** It compares `CLOCK_BOOTTIME` with the monotonic clock.

**Cost.** A paused virtual machine no longer stops for a catch-up when its wall clock is corrected. That helped only if the correction came within the second
in which a running PoP catches up anyway.

**Test.** `TestStepOfTheWallClockIsNoSuspension`.
