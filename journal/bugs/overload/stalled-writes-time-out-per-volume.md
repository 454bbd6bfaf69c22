# With a stalled disk, writes to several volumes failed late

- **Found by:** an independent tester.
- **How it showed:** six volumes of one pool got `EIO` after 26 to 86 s.
- **Cause:** the queue is per pool, but an outage was known per volume and shard.
- **Fix:** the volumes of a pool share each shard's write progress, and the time of the outage.
- **Tests:** `RequestQueue.WritesOfSeveralVolumesToAStalledDiskFailTogether`,
  `tests/reproductions/stalled_writes_time_out_per_volume.py`.
