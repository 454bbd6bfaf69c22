# A dead standby adds a seal every minute

- **Found by:** an independent tester.
- **How it showed:** the metadata map filled, and writes failed. The [fix for dead
  standbys](../status/healthy-with-write-on-dead-standby.md) caused this.
- **Cause:** the manager renewed the config each minute without end, and each fence without the standby added a seal.
- **Fix:** the renewals end once gossip calls the standby down. They continue for one that only the manager cannot
  reach.
- **Tests:** `SilentStandby.CausesNoFurtherConfigsOnceItIsDown`, `tests/reproductions/silent_standby_grows_seals.py`.
