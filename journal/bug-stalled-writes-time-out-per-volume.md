# With a stalled disk, writes to several volumes fail late

- **Found by:** an independent tester.
- **How it showed:** six volumes of one pool got `EIO` after 26 to 86 s.
- **Cause:** the queue is per pool, but an outage is known per volume and shard.
- **Fix:** open; none was attempted yet.
- **Tests:** `tests/reproductions/stalled_writes_time_out_per_volume.py`.
