# An expendable snapshot never expired after a rollback to it

- **Found by:** a model-run tester.
- **How it showed:** writes failed with `ENOSPC` although that snapshot could have expired.
- **Cause:** the expiry loop slept until a notification that the end of a rollback did not send.
- **Fix:** every change of a volume record notifies it, and starts a cleanup that is due. That also frees what
  `--discard-newer` removed before an abort.
- **Cost and limits:** none.
- **Tests:** `SnapshotSpace.IsFreedByTheTargetOfAnEarlierRollback`.
