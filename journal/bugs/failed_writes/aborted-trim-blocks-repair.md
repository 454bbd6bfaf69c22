# An aborted trim of a sparse volume blocked its shard's repair

- **Found by:** an independent tester. [Aborted writes](failed-write-hides-block.md) had introduced it.
- **How it showed:** after a failed discard of 300 GiB, a repair of 88 KiB never ended, and the trim's holder used a whole core.
- **Cause:** the holder looked below the trim block by block, so each listing exceeded its timeout of 2 s. It also compared the
  whole range in steps of 4 MiB, because it counted the skipped trim as a void version.
- **Fix:** one lookup covers all consecutive blocks with the same stored, retained and aborted versions. Only a visible void
  version divides a comparison.
- **Rejected:** asking the store for the next boundary in a separate call. A release in between would extend a hole over data.
- **Cost:** none.
- **Tests:** `SparseTrim.DelaysNoRepairOnceItIsAborted`,
  `UndoLogTest.FirstPriorExtentSpansTheHolesAndTombstonesBelowALongTrim`, `tests/reproductions/aborted_trim_blocks_repair.py`.
