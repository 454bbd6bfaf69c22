# A returning replica made expendable snapshots expire

- **Found by:** a model-run tester.
- **How it showed:** four snapshots that used 13% of their limit expired when a server returned that had missed the
  deletion of a large one.
- **Cause:** the limit summed the largest count of any replica, also of one that still stored the deleted slots. A
  refused allowance, which follows that count, could expire snapshots too. The wait for running cleanups ended after a
  minute.
- **Fix:** the limit and the test for a shortage use the smallest count of the current replicas, and only
  if those are a majority or one has synchronized. At the limit, an expiry waits for the earlier cleanups until they end or fail.
- **Cost and limits:** the limit is not enforced in a shard without such replicas. The status first showed 0 for it, which
  a second tester found. The smallest count lagged behind new writes, so it shows that of the synchronized replicas.
- **Tests:** `SnapshotSpaceOfAReturningReplica`, `SnapshotSpaceOfAMinority`.
