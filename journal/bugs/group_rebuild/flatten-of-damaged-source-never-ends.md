# The flattening of a clone with a damaged source never ended

- **Found by:** a model-run review.
- **How it showed:** it stopped at the first lost block, so the others were never copied, and the source could not be
  deleted.
- **Cause:** any error ended the task.
- **Fix:** the task skips exactly the blocks that a shard refuses as given up. They stay holes, which fail their reads,
  and the record and `pool show` say so.
- **Cost and limits:** `volume flatten --wait` fails until those blocks are overwritten.
- **Tests:** `SnapshotLoss.LetsAFlatteningCopyTheOtherBlocksAndEnd`.
