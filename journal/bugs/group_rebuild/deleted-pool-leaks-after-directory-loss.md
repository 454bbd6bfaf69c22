# A member keeps a deleted pool's grant after a loss of the directory

- **Found by:** an independent tester.
- **How it showed:** the member held its grant and data for good, while no pool was listed.
- **Cause:** it released them only on a tombstone of the directory, and the new directory had none.
- **Fix:** if the directory does not know the pool, the member asks the pool's former voters and members for [their
  tombstones](deleted-pool-revives-after-directory-loss.md). It passes one on to the directory, and releases its
  grants.
- **Cost and limits:** one call to each of these servers per such lookup.
- **Tests:** `DirectoryLoss.DoesNotUndoAMissedDeletion`,
  `tests/reproductions/deleted_pool_leaks_after_directory_loss.py`.
