# One pool's snapshot margin takes the space of another pool's repair (open)

**Found by** a model-run tester, in 3 of 3 runs on real processes. 0.5.0 has it too.

**Symptom.** Three servers are sold out, and one pool has asked in vain for more snapshot allowance. A disk is replaced by an empty one of the same size. Another pool stays at two of three copies, and its overwrites fail with `EIO`.

**Cause,** from the code and not traced. The new replicas of the first pool get the allowance that their peers were refused (`resize_grant`), before the other managers have asked for their repairs. Nothing reclaims an unused allowance.

**Fix.** None has been tried.

**Test.** `test_replaced_disk_restores_every_pool_beside_growing_snapshots` is an expected failure.
