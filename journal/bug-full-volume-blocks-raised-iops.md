# A pool whose volumes fill it cannot reach much higher IOPS (open)

- **Found by:** an independent tester.
- **How it showed:** a pool of one shard stayed degraded above the IOPS of one server, and advised more servers.
- **Cause:** shards never split, and new ones get only unallocated capacity.
- **Fix:** none was attempted yet.
- **Tests:** `tests/reproductions/full_volume_blocks_raised_iops.py`.
