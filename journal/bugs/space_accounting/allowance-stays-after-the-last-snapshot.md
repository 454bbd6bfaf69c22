# An allowance stayed after the last snapshot was deleted

- **Found by:** `test_limit_expires_only_expendable_snapshots_and_then_refuses`, which was loosened for it at first.
- **Symptom:** A pool without snapshots reported 0 bytes used, but 417,792 bytes granted for them.
- **Cause:** A cleanup clears a slot with an extent of zeros, which stays. Since 45553417, `SlotCounter` charged its index leaf.
- **Fix:** A member charges no index for a volume that has no snapshot and needs no cleanup. Until then the charge stays, so a
  deletion does not hide entries of zeros that still fill the index.
- **Cost:** About one leaf per slot that was used is charged to nobody.
- **Tests:** That test requires 0 again; `SnapshotSpace.IsReturnedWholeAfterTheLastCleanup`.
