# A capacity raise waits for IOPS that the pool itself holds (open)

- **Found by:** an independent tester.
- **How it showed:** with all IOPS sold, the new shards were never placed.
- **Cause:** the placed shards release the IOPS of the new ones only after those are placed, which needs free IOPS.
- **Fix:** none was attempted yet.
- **Tests:** `tests/reproductions/raised_capacity_waits_for_own_iops.py`.
