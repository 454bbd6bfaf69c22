# Ten seconds of read errors destroyed the snapshots of a shard

- **Found by:** a model-run tester.
- **How it showed:** a held snapshot failed every read after the fault had ended, and stayed ready in a healthy pool.
- **Cause:** the owner replaced a control block that had been unreadable for 5 s by an empty one.
- **Fix:** the owner keeps retrying, and the status names the volume. Only the manager orders a replacement, for one
  version of the block, and only if the volume has no snapshot.
- **Cost and limits:** the writes of that volume to that shard stop at the tail limit until the fault ends or its
  snapshots are deleted.
- **Tests:** `LostControlBlock.*`, `SnapshotTest.LostControlBlockIsReplacedOnlyInTheVersionThatACleanupNames`.
