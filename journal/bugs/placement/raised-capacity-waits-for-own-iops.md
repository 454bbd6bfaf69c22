# A capacity raise waited for IOPS that the pool itself held

- **Found by:** an independent tester.
- **How it showed:** with all IOPS sold, the new shards were never placed.
- **Cause:** the placed shards release the IOPS of the new ones only after those are placed, which needs free IOPS.
- **Fix:** after three failed auctions, the placed shards grow instead, if their servers report enough unsold capacity.
- **Rejected:** releasing the IOPS first, since another pool could take them. So a raise still waits if all IOPS are
  sold and only other servers have the capacity.
- **Tests:** `RaisedCapacity.IsMetIfAllIopsAreSold`, `tests/reproductions/raised_capacity_waits_for_own_iops.py`.
