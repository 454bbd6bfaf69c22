# Disks that moved and moved back were declared old

**Found by** an independent tester. After all data directories were renamed, used and renamed back, every pool reported lost
writes, and `server confirm` was refused.

**Cause.** Any disk that did not continue the mirrored incarnation was called old, even with that incarnation in its history
and a higher position.

**Fix.** A disk is old only if its position is lower, or its complete history lacks the incarnation. Otherwise nothing is known,
as after a reboot, and the fences in shared memory are erased: after a confirmation they would pass for complete.

**Rejected.** Treating the disk as continued. A copy that was taken during the mirrored incarnation lists it too, and the
positions of two copies are not comparable.

**Cost.** None.

**Tests.** `ThreeServers.DisksThatReturn*` and `ThreeServers.DiskThatReturns*`.
