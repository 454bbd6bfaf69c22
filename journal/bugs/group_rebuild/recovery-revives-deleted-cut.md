# A recovery brought back the cut of a deleted snapshot, which overwrote live blocks

- **Found by:** a model-run tester.
- **How it showed:** after a resize beyond 56 GiB in the shard, unwritten blocks had old data, and 768 of 1,024
  acknowledged writes were replaced.
- **Cause:** only a rebuild of the group started a cleanup, not a loss in one shard.
- **Fix:** a `loss_revision` starts one too. Histories ignore the cuts up to it, and a cleanup clears no slot that a
  resize has made live.
- **Cost and limits:** if the survivor has also missed the resize, the old entries can be read at blocks that were not
  written since.
- **Failed attempt** for that remainder: the cleanup clears the slots of such a cut although `slot_blocks` has changed. The old entry is then gone,
  but so is an acknowledged write at those addresses (`CutThatARecoveryBringsBackChangesNoLiveBlock` fails). Only the version of the cut's
  removal separates the two, and the survivor lacks that write. A fix would record it in the catalog for each shard before the resize; that is not built.
- **Tests:** `OutdatedSurvivor.PreservesNothingForADeletedSnapshot`,
  `SnapshotTest.CutThatARecoveryBringsBackChangesNoLiveBlock`, `SnapshotsInRecoveries`; for the remainder,
  `KnownIssueEntryThatARecoveryBringsBackIsReadAsALiveBlock`.
