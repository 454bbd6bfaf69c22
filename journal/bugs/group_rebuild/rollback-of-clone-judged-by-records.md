# The rollback of a clone was judged by the records of its sources

- **Found by:** a model-run tester who checked the fixes.
- **How it showed:** a clone that had been restored from a backup could not roll back to an intact snapshot. With a
  source in another pool, a rollback that needed lost blocks closed the volume, and nothing warned of its snapshot.
- **Cause:** the new check followed the records within the pool, which say neither which blocks a snapshot inherits
  nor what another pool has lost.
- **Fix:** the preparation locates each block that it would restore, through all sources. The manager of a damaged
  source tells the manager of the clone, which warns.
- **Cost and limits:** one more lookup per changed range of a clone. A new manager lacks the warning for up to 10 s.
- **Tests:** `SnapshotLoss.RefusesTheRollbackOfACloneWhoseSourceIsDamaged`, `SnapshotLossOnSlowDisks.*`.
