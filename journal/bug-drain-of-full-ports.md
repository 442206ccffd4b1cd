# A drain drops bulk on nearly full ports

**Open.** Found by runs in virtual time.

At 76% load, a series of drains drops 1,500 to 2,600 packets at the policers. It dropped 650 to 1,100 before [the limit that follows the bound](bound-limit.md).
That limit stays, because exceeding 85% is the worse fault. By reading, the limit of a healthy port is slightly under its planned load, which keeps it in a backoff. No fix has been tried.

**Test.** `TestDrainOfNearlyFullPortsLosesNoBulk`.
