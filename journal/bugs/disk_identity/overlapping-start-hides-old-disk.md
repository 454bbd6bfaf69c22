# An overlapping start hid an old disk

**Found by** an independent tester of the fix in [bug-old-disk-after-resumption.md](old-disk-after-resumption.md). A process
started on a copy 1 s before the original was killed. It resumed and acknowledged writes, and the original directory later passed
as current.

**Cause.** The new process could not lock the server's page of shared memory, and went on without recording itself. It then waited
for the port and served.

**Fix.** A process that is not recorded does not resume without a manager or a confirmation. That also covers another user ID and a
full `/dev/shm`. A start now waits for its port first, and then briefly for the page.

**Rejected.** Opening the page without a lock: two starts could then interleave their comparison and their update.

**Cost.** A host without shared memory needs `server confirm` to resume without a manager. A clone beside its original starts 0.5 s later.

**Test.** `TwoCopies.CopyThatCannotRecordItselfOnTheHostDoesNotResume`.
