# `server maintenance` vouches for every pool while the directory lacks one

- **Found by:** an independent tester.
- **How it showed:** after a loss of the directory, a pool without a manager was in no listing. A maintenance of two of its three
  replicas was admitted, and reads failed.
- **Cause:** only a manager registers a pool. The directory said that its list may be incomplete, but only `server remove` heeded that.
- **Fix:** every listing then asks the running servers for their pools, and one holder of each further pool for its voters and target.
- **Cost:** one call per server and listing, until the directory has heard from every server and every pool has registered. A pool
  of which no server runs stays unlisted: no reachable disk knows it.
- **Tests:** `LostDirectory.ListsAPoolThatHasNoManagerToRegisterIt`, `tests/reproductions/maintenance_misses_unregistered_pool.py`.
