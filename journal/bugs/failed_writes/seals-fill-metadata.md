# Reads with one server down filled the metadata maps with seals

**Found by** an independent tester. The 270th volume failed with `EIO`, and the pool lost its manager for good.

**Cause.** Each fence that misses a member stores a seal of 150 bytes per grant and volume, without any limit.

**Fix.** A member refuses a new seal at three quarters of [the space](../space_accounting/volumes-fill-metadata.md), and the gateway then
serves reads without it. The refusal comes before the merge: a seal that stayed in memory would fail every later
synchronization. A synchronization may use seven eighths. A stored seal omits its zero fields.

**Left.** A returning server needs the seals of all its shards, and each peer has only some of them. If they exceed its space,
its replicas [now move](returning-server-lacks-seal-space.md). On disks of 4 GiB, 48,000
seals passed; 46,000 beside 12,000 other volumes failed in one of two runs with a reboot.

**Cost.** None while there is space.

**Changed later.** Reads without a seal could let a failed write appear late, so [they fail now](../../settlement-plan.md#no-reads-without-a-seal).

**Test.** `MetadataSpace.SealsOfAllVolumesFitAFullMap`.
