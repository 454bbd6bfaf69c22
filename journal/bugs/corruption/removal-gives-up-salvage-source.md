# A mistaken removal cost a snapshot its only intact block

- **Found by:** seeds, and then a model-run tester on real processes.
- **How it showed:** the removed server returned with the block, but the snapshot failed that read for good.
- **Cause:** the manager marked a removed and silent salvage source as given up, and the owner stopped waiting for it.
- **Fix:** a source is awaited until `cluster recover` fences it.
- **Cost and limits:** the volume can take no writes in that shard until then. The status names both commands.
- **Tests:** `OverwrittenAbsentBlock.IsSalvagedFromAServerThatWasRemovedByMistake`,
  `StopsWritesUntilARecoveryGivesItsServerUp`.
