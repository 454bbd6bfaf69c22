# A flattened clone needed its source again after a recovery

- **Found by:** a model-run tester.
- **How it showed:** `volume flatten --wait` succeeded, the source could be deleted, and every block then failed with
  `EIO`.
- **Cause:** the lost writes of the flattening left holes, which are inherited, but the record stayed `flattened`.
- **Fix:** after a recovery, the manager inspects each flattened clone, and flattens one with a hole again. A task that
  spans a recovery is repeated. If the source is gone, `pool show` names the clone.
- **Cost and limits:** one scan of the extents of each such clone. A source in another pool is unprotected until the
  inspection has ended.
- **Tests:** `FlattenedCloneLoss.*`, `SnapshotsInRecoveries`.
