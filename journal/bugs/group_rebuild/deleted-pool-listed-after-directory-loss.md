# A deleted pool was listed after a loss of the directory

- **Found by:** an independent tester.
- **How it showed:** the pool returned to `pool list` with a member that had missed its deletion, and blocked a
  maintenance.
- **Cause:** [an earlier fix](../administration/maintenance-misses-unregistered-pool.md) lists every pool that a server holds while
  the directory may lack one.
- **Fix:** the listing asks the directory whether such a pool is deleted.
- **Tests:** `tests/reproductions/deleted_pool_listed_after_directory_loss.py`.
