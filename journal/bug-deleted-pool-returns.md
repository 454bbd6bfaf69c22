# A deleted pool returns with a long-absent server

- **Found by:** an independent tester.
- **How it showed:** a voter missed a deletion and 8,300 later ones. On its return, the pool was listed again and took
  grants on every server.
- **Cause:** the directory keeps 16,384 tombstones, and an unknown pool could register.
- **Fix:** only a deletion removes an entry from a directory that has never lost a commit. A manager, voter or member
  says that its pool was registered before, and such a directory, once it displaces tombstones, then reports an unknown
  pool as deleted.
- **Cost and limits:** a field in two requests. A directory that was rebuilt or created anew cannot draw this
  conclusion, so there the limit of 8,192 deletions remains (`tests/reproductions/rebuilt_directory_forgets_deletion.py`). Not
  built: a pool could store the log index of its registration, and a rebuilt directory the last index that survived. An unknown
  pool with a lower index is deleted. A mistake in that rule would destroy a live pool.
- **Tried and rejected:** keeping every tombstone would fill the voters' metadata space.
- **Tests:** `MissedDeletion.OutlastsItsTombstones`, `MissedDeletion.IsNotAssumedForAPoolThatExists`,
  `tests/reproductions/deleted_pool_returns.py`.
