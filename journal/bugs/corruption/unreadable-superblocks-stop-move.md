# Two unreadable superblocks stopped a move for good

**Found by** the simulator, in 1 of 12,000 seeds. The destination of a drain failed every pass with "unrecovered medium
error".

**Cause.** A store treats a failed read as an outage of the whole device unless a superblock is readable. With both superblocks
among the bad blocks, no bad block ever counted as corrupt, so it was neither repaired nor skipped. Other reads succeeded, and
kept resetting the timer that stops a failed device.

**Fix.** A third probe, a quarter into the device, can stand in for the superblocks.

The third probe later moved to seven eighths: on a small disk, a defect of all used blocks had covered it too, and corrupt blocks were
never repaired (seed 910076381 of `snapshots`, about 1 in 5,000). Any fixed probes can be among the bad blocks, so after each failed check
two of them now move to a pseudorandom address. The last block that a tenant has read would be a worse probe, because a cache may hold it.

**Cost.** One more read after both superblock reads have failed.

**Tests.** `StoreReadErrorTest.UnreadableSuperblocksAreNoOutage`, `UnreadableFirstHalfIsNoOutage` and
`UnreadableProbedBlocksAreNoLastingOutage`.
