# The changed blocks omitted what a recovery had given up

- **Found by:** a model-run tester.
- **How it showed:** the list since the source of a clone was empty, although thousands of blocks had become zeros.
- **Cause:** the reader compared only the later snapshot with `loss_revision`.
- **Fix:** it compares the base, and fails.
- **Cost and limits:** the next backup must be a full one.
- **Tests:** `OutdatedSurvivor.ListsNoChangesSinceADamagedSource`, `SnapshotsInRecoveries`.
