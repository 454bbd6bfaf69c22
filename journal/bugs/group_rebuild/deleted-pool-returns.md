# A deleted pool returns with a long-absent server

- **Found by:** an independent tester.
- **How it showed:** a voter missed a deletion and 8,300 later ones. On its return, the pool was listed again and took
  grants on every server.
- **Cause:** the directory keeps 16,384 tombstones, and an unknown pool could register.
- **Fix:** only a deletion removes an entry from a directory that has never lost a commit. A manager, voter or member
  says that its pool was registered before, and such a directory, once it displaces tombstones, then reports an unknown
  pool as deleted.
- **Cost and limits:** a field in two requests. A rebuilt directory needs [a further rule](rebuilt-directory-forgets-deletion.md).
- **Tried and rejected:** keeping every tombstone would fill the voters' metadata space.
- **Tests:** `MissedDeletion.OutlastsItsTombstones`, `MissedDeletion.IsNotAssumedForAPoolThatExists`,
  `tests/reproductions/deleted_pool_returns.py`.
