# A rollback reported success after a recovery had given up its blocks

- **Found by:** a model-run tester.
- **How it showed:** the command exited 0, and a quarter of the volume was zeros.
- **Cause:** the manager noticed the loss only if every snapshot had expired, but the source of a clone stays. The
  start did not check the sources of a clone.
- **Fix:** each step checks its target, and is repeated if a recovery happened meanwhile. The start
  [checks the sources](rollback-of-clone-judged-by-records.md).
- **Cost and limits:** a corrupt block is still found only by the copy.
- **Tests:** `SnapshotLoss.KeepsARollbackFromSucceeding`, `RefusesTheRollbackOfACloneWhoseSourceIsDamaged`.
