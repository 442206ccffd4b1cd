# Gaps of over 3 s after repeated faults or on overloaded hosts

**Open.** Found by the lab's checker.

[Two kills of a PoP](bug-two-kills-of-a-pop.md) and [an overloaded line](bug-overloaded-line.md) are fixed. [Overload](congestion-collapse.md) and [overlapping faults](local-knowledge.md#what-remains) have caused gaps of 4 to 16 s.
