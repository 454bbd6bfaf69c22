# Standby data deadlocked a repair that fits

- **Found by:** the developers, while writing a test for `ENOSPC` during a repair.
- **How it showed:** three racks had two servers each, and were 40% to 50% sold. After one server failed, half of the shards
  stayed at two copies for good, and writes failed. Version 0.4.0 does the same.
- **Cause:** a repair may take the capacity in which standbys store data, and a standby frees its data only once its shard is repaired.
  All backfills ran at once, so the store was full before most had ended.
- **Fix:** while the standbys exceed the ungranted capacity, and the free space is below twice their data, a server runs one backfill at a
  time. Each shard that ends frees its standby's data. A pass that fails gives up the lock. Catch-ups and the last pass of a move do not wait.
- **Cost:** such a repair uses fewer sources at once, and a shard with one copy left waits its turn. Each batch of a backfill
  sums the standbys' data. Moves beside version 0.3.0 have no learners, and stay concurrent.
- **Tests:** `ConcurrentBackfills.EndAlthoughStandbysUseTheirSpace`, and `tests/reproductions/standby_data_deadlocks_repair.py`, which
  failed three of three runs before the fix and none after it.

## Open

Tenants' writes reach every new replica, and with two copies also its standby. If they rewrite the pool faster than the backfills end,
the store still fills, and the repair stalls. In simulation that took a repair that fills its server to 92% or more: 9 of 24 such
runs stalled, and none of 8 at 91% (`KnownIssue.WritesThatOutrunTheBackfillsStallARepair`). The manager would have to start only as many
moves as fit beside the standby data. There was no time to build that.

[Reserved space](../../reserved-space.md) has since replaced these rules and their tests.
