# Load and jitter hide a rise of a path's delay

**Open** for small rises. Found by an independent model tester of the core.

**Cause.** The controller ignores a rise that queues and jitter can explain. Its bound was about three times what they cause.

**Partial fix.** A rise is also believed once four consecutive reports exceed a tighter bound.
