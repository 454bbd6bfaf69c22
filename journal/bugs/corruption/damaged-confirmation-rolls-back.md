# Damage to an only copy and to its confirmation rolls it back (assumption A2)

- **Found by:** the developers, by reading, and then shown on a simulated device.
- **How it shows:** a pool with one copy loses power under load. If the last acknowledged block and the header of the next commit's inline
  tail are both damaged, the block reads as its previous contents instead of failing.
- **Cause:** [under load](../overload/one-copy-pool-misses-iops.md), that tail is the only confirmation. A damaged one looks like free space, so the
  write passes for torn. A destroyed tail slot is detected, because its address is fixed.
- **Failed attempt** (6ab147ac): only a tail slot confirms. The pool then missed its granted IOPS without any fault: in three alternating runs of
  `one_copy_pool_misses_iops` on real processes, it got 2,231 of 2,328 writes a second, with a median of 222 to 238 ms instead of 8 ms. Reverted,
  since the fault model tolerates no corrupt disk in a pool with one copy.
- **Rejected:** a second copy of an inline tail would be adjacent to the first, and its damage just as invisible.
- **Test:** `StoreCorruptionTest.DamageToAnOnlyCopyAndItsInlineConfirmationRollsBack`.
