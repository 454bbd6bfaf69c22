# A raised copy count that does not fit releases IOPS

- **Found by:** an independent tester.
- **How it showed:** on three racks, `pool set --copies 5` lowered the pool's granted IOPS, which another pool could take.
- **Cause:** each replica shrank to a fifth of the reads at once, and the target then counted as met.
- **Fix:** a target is met only once every shard has its copies. Until then, a replica keeps the share of the reads that it
  had under the previous count.
- **Cost:** new replicas acquire that larger share too, until the last one is complete.
- **Tests:** `RaisedCopyCount.KeepsTheIopsUntilTheCopiesExist`, `tests/reproductions/raised_copies_release_iops.py`.
