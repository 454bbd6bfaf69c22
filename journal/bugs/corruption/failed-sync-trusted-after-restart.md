# A restart trusted cached writes that had never reached the disk

**Found by** an independent tester, on a loop device whose backing store failed writes for a moment. The server restarted
and acknowledged writes; once the cache was dropped, it refused its journal as corrupt.

**Cause.** Linux keeps the pages of a failed writeback and marks them clean. Recovery assumed that all it read after one
sync was durable, and later commits built on the gap.

**Fix.** Recovery writes again every journal page, data block and index page that it applies past the confirmed position,
with the bytes that it has verified. A conversion does so too. Checkpoints need nothing: a superblock names only one whose
writes succeeded, and every start writes both superblocks.

Two related faults were found by reading `file_device.cc`:

- Linux reports a failed writeback to one caller only, so a concurrent write of a checkpoint could succeed without being
  durable. After one failed sync, every later one now fails too.
- `ECANCELED`, which io_uring returns if it cannot start a worker, counted as a failure of the disk. It is retried.

**Cost.** A start writes up to eight commits again, 32 MiB at most.

**Tests.** `StoreFailedSyncTest`, `FileDevice.ReportsNoWriteAsDurableAfterAFailedSync`, `FileDevice.RetriesATransientError`.
The simulated disk can now keep the writes of a failed sync readable until a power loss, and does in half of those faults.
