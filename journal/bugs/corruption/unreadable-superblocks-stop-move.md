# Two unreadable superblocks stopped a move for good

**Found by** the simulator, in 1 of 12,000 seeds. The destination of a drain failed every pass with "unrecovered medium
error".

**Cause.** A store treats a failed read as an outage of the whole device unless a superblock is readable. With both superblocks
among the bad blocks, no bad block ever counted as corrupt, so it was neither repaired nor skipped. Other reads succeeded, and
kept resetting the timer that stops a failed device.

**Fix.** A third probe, a quarter into the device, can stand in for the superblocks.

**Cost.** One more read after both superblock reads have failed.

**Test.** `StoreReadErrorTest.UnreadableSuperblocksAreNoOutage`.
