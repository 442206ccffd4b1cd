# Followers overtook a working leader

The fix for [a leader that delivers nothing](bug-leader-without-pops.md) caused this.

**Found by** the full-scale lab, in which followers sent 40 Mbit/s during 20 site moves a second.

**Cause.** The planner holds each batch for up to 500 ms, so a revision can wait 1 s. Followers sent it after 700 ms, before its routes were prepared.

**Fix.** They wait 0.9 s, and 1.4 s if a PoP has confirmed an earlier revision meanwhile. **Cost:** behind a leader that is cut off, a change is in force 0.2 to 0.7 s later.

**Test.** `TestFollowerSendsNoRevisionThatTheLeaderPrepares`.
