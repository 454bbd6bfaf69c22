# Snapshots that a recovery had destroyed stayed ready

- **Found by:** a model-run tester.
- **How it showed:** in three ways: as the source of a clone, after a move that the survivors had missed, and beside an
  old disk. The pool was healthy, and every read failed.
- **Cause:** the expiry ran once, from the marks of the plan.
- **Fix:** damage is derived from `loss_revision`, and from an inspection of the cuts after each recovery. A damaged
  source is listed as such, and expires with its last clone. A snapshot from before its volume grew into the lost shard
  no longer expires.
- **Cost and limits:** the inspection takes each shard of a volume with snapshots from its gateway once.
- **Tests:** `SnapshotLoss.DamagedSource*`, `SnapshotLoss.Spares*`, `SnapshotsWhoseCutARebuildLoses`,
  `SnapshotsInRecoveries`.
