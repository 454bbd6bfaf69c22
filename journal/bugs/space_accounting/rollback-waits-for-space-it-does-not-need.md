# A rollback without snapshot space closed the volume and never ended

- **Found by:** a model-run tester.
- **How it showed:** after a trim had exceeded the allowance on sold-out servers, the rollback failed each attempt.
- **Cause:** every write with data waited while the slots exceeded the allowance. Removing that wait did not suffice:
  the slots had also taken the capacity of the trimmed blocks, so the copy stopped at 229 of 256 MiB.
- **Fix:** the writes of a rollback do not wait for the allowance. The preparation counts the trimmed blocks, and
  refuses the rollback if the grants cannot hold them again.
- **Cost and limits:** one more scan of the extents. Restoring by links would need no space, but grants charge a link
  as a copy.
- **Tests:** `SoldOutSnapshotSpace.*`.
