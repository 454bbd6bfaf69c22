# A failed write above a corrupt block released its only intact copy

- **Found by:** an independent tester, by reading. A unit test confirmed it.
- **How it showed:** an acknowledged block was on A and the standby, A's copy was corrupt, and the standby was absent. B had only
  a later write, which was then aborted. The shard converged, the standby discarded its copy, and the block was lost.
- **Cause:** below a reversible write, a synchronization stored a lost block marker without waiting for absent members. It took
  that write for the overwrite that repairs the block.
- **Fix:** it does so only if the write, or a later one, is committed or on a majority. Otherwise the block waits like any other.
- **Cost:** up to two listings per source and such block.
- **Tests:** `Corruption.FailedWriteAboveACorruptBlockDoesNotReleaseTheAbsentStandby`.
  `Corruption.OverwrittenBlockDoesNotWaitForTheAbsentStandby` covers the case that must not wait.
