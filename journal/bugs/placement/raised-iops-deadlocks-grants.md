# Raising only the IOPS in a full cluster degraded the pool for good

- **Found by:** an independent tester, as a regression of [an earlier fix](raised-target-releases-grants.md).
- **How it showed:** the pool stayed "short of capacity", also after its previous IOPS were restored.
- **Cause:** new shards started with one block and needed the capacity of the old ones, which release it only after the new
  ones have grown.
- **Fix:** once every shard that lacks capacity has missed three auctions, the manager plans these at the size that they
  hold, and the others keep the rest (`plan_held_capacity`). The IOPS follow the capacity, as when volumes fill the old shards.
- **Rejected:** releasing first lets another pool take the capacity, and leaves fragments that no new shard fits. Growth in
  small steps works only where an old and a new shard share a server.
- **Cost:** the small shards remain. In a full cluster, each later change of the target repeats the three auctions, during
  which the pool is degraded.
- **Tests:** `FullFleet.MeetsRaisedIopsAndKeepsTheCapacity`, which also raises and lowers the capacity;
  `tests/reproductions/raised_iops_deadlocks_grants.py`.
